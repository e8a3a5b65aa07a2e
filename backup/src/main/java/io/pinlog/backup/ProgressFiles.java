package io.pinlog.backup;

import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupLayer;
import io.pinlog.api.v1.PartitionProgress;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.objectstore.ObjectStore.ObjectInfo;
import io.pinlog.storage.wal.ChecksummedFile;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The files from which an interrupted backup continues, one for each slot range. Each describes
 * only durable pieces, so it is valid whichever run wrote it. Thread-safe; blocks.
 */
final class ProgressFiles {
  private static final String DIRECTORY = "progress";
  private static final int FORMAT_VERSION = 1;

  private final BackupLocation location;

  /** Identifies the backup. */
  private volatile PartitionProgress header;

  private final Map<String, ObjectInfo> initialFiles;

  ProgressFiles(BackupLocation location, String clusterId, String previousBackupId)
      throws IOException {
    this.location = location;
    header =
        PartitionProgress.newBuilder()
            .setClusterId(clusterId)
            .setPreviousBackupId(previousBackupId)
            .build();
    initialFiles =
        location.describeObjects(DIRECTORY).stream()
            .collect(Collectors.toMap(ObjectInfo::name, Function.identity()));
  }

  /**
   * Returns the progress of the smallest range that contains {@code slots}, if any is usable.
   * Without {@code readsAllPieces}, it reads only those that were modified after the progress file.
   */
  Optional<PartitionProgress> findProgress(SlotRange slots, boolean readsAllPieces)
      throws IOException {
    for (int slotCount = Slots.countSlots(slots); slotCount <= Slots.COUNT; slotCount *= 2) {
      int start = slots.getStart() / slotCount * slotCount;
      ObjectInfo file = initialFiles.get(formatName(Slots.createRange(start, start + slotCount)));
      Optional<PartitionProgress> progress =
          file == null
              ? Optional.empty()
              : readProgress(file, readsAllPieces ? Instant.MIN : file.modificationTime());
      if (progress.isPresent()) {
        return progress;
      }
    }
    return Optional.empty();
  }

  /** Makes the later files belong to the backup that follows {@code backupId}. */
  void setPreviousBackupId(String backupId) {
    header = header.toBuilder().setPreviousBackupId(backupId).build();
  }

  void saveProgress(PartitionProgress progress) throws IOException {
    location.writeObject(
        formatName(progress.getChain().getSlots()),
        ChecksummedFile.encodeContent(
            progress.toBuilder().mergeFrom(header).build().toByteArray(), FORMAT_VERSION));
  }

  /** Also deletes the probes. A complete backup outdates these files, so this may fail. */
  void deleteFiles() throws IOException {
    Parallel.runAll(
        location.describeObjects(DIRECTORY), file -> location.store.deleteObjects(file.name()));
  }

  /** Damage costs only the progress, because the cluster still has the data. */
  private Optional<PartitionProgress> readProgress(ObjectInfo file, Instant intactTime)
      throws IOException {
    byte[] bytes = location.findObject(file.name()).orElse(new byte[0]);
    try {
      if (ChecksummedFile.decodeVersion(bytes) != FORMAT_VERSION) {
        return Optional.empty();
      }
      PartitionProgress progress =
          PartitionProgress.parseFrom(
              ChecksummedFile.decodeContent(bytes, FORMAT_VERSION, file.name()));
      if (!progress.getClusterId().equals(header.getClusterId())
          || !progress.getPreviousBackupId().equals(header.getPreviousBackupId())) {
        return Optional.empty();
      }
      List<BackupLayer> layers = new ArrayList<>(progress.getChain().getLayersList());
      layers.addAll(List.of(progress.getState().getLayer(), progress.getRecords().getLayer()));
      new BackupVerifier(location).checkPieces(layers, intactTime);
      return Optional.of(progress);
    } catch (CorruptDataException | InvalidProtocolBufferException e) {
      return Optional.empty();
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static String formatName(SlotRange slots) {
    return DIRECTORY + "/slots-" + slots.getStart() + "-" + slots.getEnd() + ".progress";
  }
}
