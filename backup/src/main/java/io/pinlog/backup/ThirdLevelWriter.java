package io.pinlog.backup;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import io.pinlog.api.DurableFiles;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.HistoryTail;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.api.v1.RestoreBatch;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.TableEntry;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.PinlogClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Adds one backup of feature level 3 to a locked directory. Nodes of release 0.3.0 write none
 * themselves, so every record passes through this process.
 *
 * <p>A deletion during the copy removes records from before the cut. Another round then adds an
 * increment with a later cut, until one round has seen no deletion.
 */
final class ThirdLevelWriter {
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** Deletions are paused after a round this short, or after this many rounds. */
  private static final Duration SHORT_ROUND_DURATION = Duration.ofSeconds(10);

  private static final int MAX_UNPAUSED_ROUND_COUNT = 4;

  private final PinlogClient client;
  private final ClusterReader reader;
  private final BackupLocation location;
  private final Path directory;
  private LateRefusals lateRefusals;

  private final BackupManifest previous;
  private final BackupManifest.Builder manifest;

  /** The partitions of the current attempt. */
  private List<GroupInfo> partitions = List.of();

  /** What the previous backup and the completed rounds have copied. */
  private List<PartitionBackup> copiedPartitions = List.of();

  private int roundNumber;

  ThirdLevelWriter(
      PinlogClient client,
      BackupLocation location,
      BackupManifest previous,
      BackupManifest.Builder manifest) {
    this.client = client;
    this.location = location;
    this.previous = previous;
    this.manifest = manifest;
    reader = new ClusterReader(client);
    lateRefusals = new LateRefusals(client);
    directory =
        location
            .findDirectory()
            .orElseThrow(
                () ->
                    new PinlogException(
                        ErrorCode.CONFLICT,
                        "A backup to S3 needs feature level 4: use a directory, or run `pinlog cluster finalize-upgrade`"));
  }

  void writeBackup() throws IOException, InterruptedException {
    if (previous.getNumber() > 0) {
      new BackupVerifier(location).verifyBackup(previous);
    }
    // An earlier release carries the history tails over without updating them.
    copiedPartitions =
        previous.getFeatureLevel() == 0 || BackupLocation.hasLayers(previous)
            ? List.of()
            : previous.getPartitionsList();
    boolean pausesDeletions = false;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      int completedCount = roundNumber;
      try (var _ = pausesDeletions ? new DeletionPause(client) : null) {
        if (tryWriteFiles()) {
          if (reader.readFeatureLevel(partitions) >= FeatureLevels.FOURTH_LEVEL) {
            throw new PinlogException(
                ErrorCode.UNAVAILABLE, "The upgrade was finalized during the backup; repeat it");
          }
          DurableFiles.syncPath(directory);
          location.writeManifest(manifest.build());
          location.writtenBytes.addAndGet(sumNewSizes());
          return;
        }
      } catch (PinlogException e) {
        if (e.getFailure().getReason().equals(RetentionPolicies.DELETIONS_MISSED)) {
          copiedPartitions = List.of();
        } else if (e.getCode() != ErrorCode.WRONG_PARTITION) {
          throw e;
        }
        // The next round copies whole partitions.
        pausesDeletions = false;
      }
      pausesDeletions |=
          roundNumber > completedCount
              && (roundNumber >= MAX_UNPAUSED_ROUND_COUNT
                  || stopwatch.elapsed().compareTo(SHORT_ROUND_DURATION) < 0);
      Thread.sleep(RETRY_DELAY);
    }
    throw new PinlogException(
        ErrorCode.UNAVAILABLE,
        "Deployments, import fences or partitions changed during each of %d attempts; repeat the backup after the rollout, cutover or splits"
            .formatted(MAX_ATTEMPT_COUNT));
  }

  /** Of the files that did not pass through the location. */
  private long sumNewSizes() {
    return BackupVerifier.listFiles(manifest.build()).stream()
        .filter(file -> file.getName().startsWith(formatFileName("")))
        .mapToLong(BackupFile::getSizeBytes)
        .sum();
  }

  /**
   * Returns false if a stream was deleted meanwhile or, before it copies any record, if the
   * configuration changed around the cut.
   */
  private boolean tryWriteFiles() throws IOException {
    partitions = await(new ClusterClient(client).listPartitions());
    lateRefusals = new LateRefusals(client);
    MetadataCopy metadata = new MetadataCopy(reader.readMetadata());
    List<BackupResponse> initial = reader.readCatalogs(partitions);
    if (initial.stream().anyMatch(response -> response.getCatalog().getRestoring())) {
      throw new PinlogException(ErrorCode.CONFLICT, "The cluster has an unfinished restore");
    }
    List<BackupFile> stateFiles = Parallel.mapAll(partitions, this::writeState);
    // The cluster's state at an instant between the first two rounds is a consistent cut. The third
    // round covers everything on which a record in the second can depend.
    List<BackupResponse> low = reader.readCatalogs(partitions);
    List<BackupResponse> middle = reader.readCatalogs(partitions);
    List<BackupResponse> high = reader.readCatalogs(partitions);
    if (!listConfigurationIndexes(initial).equals(listConfigurationIndexes(high))
        || !metadata.matchesCopy(new MetadataCopy(reader.readMetadata()))) {
      return false;
    }
    metadata.writeFiles(client, location, high, previous, manifest);
    Map<Integer, Long> cut = findCut(low, middle, high);
    copiedPartitions =
        Parallel.mapAll(
            listPartitionIndexes(),
            index -> {
              long logIndex = requireNonNull(cut.get(partitions.get(index).getGroupId()));
              return writePartition(
                      index,
                      high.get(index).toBuilder().setLogIndex(logIndex).build(),
                      cut,
                      initial.get(index).getLastDeletionIndex())
                  .setStateFile(stateFiles.get(index))
                  .build();
            });
    roundNumber++;
    manifest.clearPartitions().addAllPartitions(copiedPartitions);
    return listDeletionIndexes(initial)
        .equals(listDeletionIndexes(reader.readCatalogs(partitions)));
  }

  private Map<Integer, Long> findCut(
      List<BackupResponse> low, List<BackupResponse> middle, List<BackupResponse> high) {
    SignalDependencies dependencies = new SignalDependencies();
    Map<Integer, Long> maximum = new ConcurrentHashMap<>();
    Parallel.runAll(
        listPartitionIndexes(),
        index -> {
          GroupInfo partition = partitions.get(index);
          maximum.put(partition.getGroupId(), middle.get(index).getLogIndex());
          reader.readChanges(
              partition,
              low.get(index).getLogIndex(),
              high.get(index).getLogIndex(),
              /* deletionIndex= */ 0,
              page ->
                  page.forEach(change -> dependencies.addChange(partition.getGroupId(), change)));
        });
    return dependencies.findConsistentCut(maximum);
  }

  private BackupFile writeState(GroupInfo partition) throws IOException {
    return CommandFiles.writeFile(
        directory,
        formatFileName(partition, "state"),
        output -> {
          reader.readParkedHeads(
              partition,
              page -> writeBatch(output, RestoreBatch.newBuilder().addAllParkedHeads(page)));
          // Before the import entries, to which a conversion moves the refusals of level 1.
          reader.readWorkerState(partition, page -> writeBatch(output, page.toBuilder()));
          reader.readImportEntries(
              partition,
              page -> {
                lateRefusals.addCopiedEntries(page);
                writeBatch(output, RestoreBatch.newBuilder().addAllImportEntries(page));
              });
        });
  }

  /** A full copy takes the deletions up to {@code deletionIndex} from the tombstones. */
  private PartitionBackup.Builder writePartition(
      int index, BackupResponse catalog, Map<Integer, Long> cut, long deletionIndex)
      throws IOException {
    GroupInfo partition = partitions.get(index);
    // The halves of a partition that has split since the previous backup are copied in full, and so
    // is a partition with another history.
    PartitionBackup.Builder backup =
        copiedPartitions.stream()
            .filter(candidate -> candidate.getSlots().equals(partition.getSlots()))
            .findAny()
            .filter(candidate -> roundNumber > 0 || isContinued(partition, candidate, catalog))
            .orElse(PartitionBackup.getDefaultInstance())
            .toBuilder()
            .setGroupId(partition.getGroupId())
            .setSlots(partition.getSlots());
    long copiedDeletionIndex = backup.getLogIndex() == 0 ? deletionIndex : 0;
    HistoryTail.Builder tail = backup.getTailBuilder();
    if (copiedDeletionIndex > 0) {
      HistoryTails.addDeletions(tail, reader, partition, copiedDeletionIndex);
      backup.addRecordFiles(
          CommandFiles.writeFile(
              directory,
              formatRoundFileName(partition, "tombstones"),
              output ->
                  reader.readDeletionEntries(
                      partition,
                      page ->
                          writeBatch(
                              output, RestoreBatch.newBuilder().addAllImportEntries(page)))));
    }
    if (catalog.getLogIndex() > backup.getLogIndex()) {
      backup.addRecordFiles(
          CommandFiles.writeFile(
              directory,
              formatRoundFileName(partition, "records"),
              output ->
                  reader.readChanges(
                      partition,
                      backup.getLogIndex(),
                      catalog.getLogIndex(),
                      copiedDeletionIndex,
                      page -> {
                        HistoryTails.addChanges(tail, page);
                        backup.setRecordCount(backup.getRecordCount() + page.size());
                        writeBatch(output, RestoreBatch.newBuilder().addAllChanges(page));
                      })));
    } else if (catalog.getLogIndex() < backup.getLogIndex()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Partition %d is behind the previous backup: expected a log index of at least %d, found %d"
              .formatted(partition.getGroupId(), backup.getLogIndex(), catalog.getLogIndex()));
    }
    List<TableEntry> refusals = readLateRefusals(partition, cut);
    if (!refusals.isEmpty()) {
      backup.addRecordFiles(
          CommandFiles.writeFile(
              directory,
              formatRoundFileName(partition, "refusals"),
              output ->
                  refusals.forEach(
                      entry ->
                          writeBatch(output, RestoreBatch.newBuilder().addImportEntries(entry)))));
    }
    return backup
        .setLogIndex(catalog.getLogIndex())
        .setCatalogFile(
            CommandFiles.writeFile(
                directory,
                formatFileName(partition, "catalog"),
                output -> output.accept(RestoreCommand.newBuilder().setActivate(catalog))));
  }

  /** A partition that is behind {@code backup} passes, and is refused by the caller. */
  private boolean isContinued(GroupInfo partition, PartitionBackup backup, BackupResponse catalog) {
    return catalog.getLogIndex() < backup.getLogIndex()
        || HistoryTails.isContinued(reader, partition, backup, catalog.getLastDeletionIndex());
  }

  private List<TableEntry> readLateRefusals(GroupInfo partition, Map<Integer, Long> cut) {
    ToLongFunction<String> cutIndexByStreamId =
        streamId ->
            partitions.stream()
                .filter(group -> Slots.containsSlot(group.getSlots(), Slots.computeSlot(streamId)))
                .mapToLong(group -> requireNonNull(cut.get(group.getGroupId())))
                .findAny()
                .orElseThrow();
    List<TableEntry> refusals = new ArrayList<>();
    reader.readImportEntries(
        partition, page -> refusals.addAll(lateRefusals.selectEntries(page, cutIndexByStreamId)));
    return refusals;
  }

  private List<Integer> listPartitionIndexes() {
    return IntStream.range(0, partitions.size()).boxed().toList();
  }

  private String formatFileName(GroupInfo partition, String kind) {
    return formatFileName("partition-" + partition.getGroupId() + "." + kind);
  }

  private String formatFileName(String suffix) {
    return BackupLocation.formatFileName(manifest.getNumber(), suffix);
  }

  /** Names a file that the next round keeps. */
  private String formatRoundFileName(GroupInfo partition, String kind) {
    return formatFileName(partition, roundNumber == 0 ? kind : "round-" + roundNumber + "." + kind);
  }

  private static void writeBatch(
      Consumer<RestoreCommand.Builder> output, RestoreBatch.Builder builder) {
    RestoreBatch batch = builder.build();
    if (batch.getSerializedSize() > 0) {
      output.accept(RestoreCommand.newBuilder().setLoad(batch));
    }
  }

  private static List<Long> listConfigurationIndexes(List<BackupResponse> catalogs) {
    return catalogs.stream()
        .map(response -> response.getCatalog().getConfigurationIndex())
        .toList();
  }

  private static List<Long> listDeletionIndexes(List<BackupResponse> catalogs) {
    return catalogs.stream().map(BackupResponse::getLastDeletionIndex).toList();
  }
}
