package io.pinlog.backup;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.PrivateFiles;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupLayer;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.api.v1.PartitionIndex;
import io.pinlog.api.v1.PrimaryFence;
import io.pinlog.api.v1.Promotion;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.wal.ChecksummedFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.Optional;

/**
 * The location of a continuous backup, as the primary and its standby use it.
 *
 * <p>A promotion creates the fence, and then reads the latest cut. So whoever reads a cut and then
 * finds no fence knows that no promotion chooses an earlier one. Thread-safe; blocks.
 */
public final class StandbyLocation {
  private static final String FENCE_NAME = "promotion/fence";
  private static final String PROMOTION_NAME = "promotion/cut";
  private static final int FORMAT_VERSION = 1;

  /** A process can hold a file's lock only once. */
  private static final Object CREATION_LOCK = new Object();

  final BackupLocation cuts;

  public StandbyLocation(BackupLocation location) {
    cuts = location.selectCuts();
  }

  /** Takes the variables of S3 from this process's environment. */
  public static StandbyLocation openLocation(String url) {
    return new StandbyLocation(new BackupLocation(url, System.getenv()));
  }

  /** Returns the partition of {@code cut} that has all of {@code slots}. */
  public static Optional<PartitionBackup> findPartition(BackupManifest cut, SlotRange slots) {
    return cut.getPartitionsList().stream()
        .filter(partition -> Slots.containsRange(partition.getSlots(), slots))
        .findAny();
  }

  /** Fails with {@code CONFLICT} if {@code cut} may have data above the standby's feature level. */
  public static void checkFeatureLevel(BackupManifest cut, ClusterMap standbyMap) {
    int standbyLevel = FeatureLevels.getActiveLevel(standbyMap);
    if (standbyLevel < cut.getFeatureLevel()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Expected a standby at the primary's feature level %d, found level %d; upgrade the standby's nodes, and run `pinlog cluster finalize-upgrade` on the standby"
              .formatted(cut.getFeatureLevel(), standbyLevel));
    }
  }

  /** Returns the layers with a key of {@code slots}, up to the marker or else up to the cut. */
  public static List<BackupLayer> listLayers(
      PartitionIndex index, SlotRange slots, boolean includesTail) {
    return (includesTail ? LayerChains.listLayers(index) : index.getChain().getLayersList())
        .stream().map(layer -> LayerChains.restrictLayer(layer, slots)).toList();
  }

  public BackupManifest readLatestCut() throws IOException {
    return readLatestCut(BackupManifest.getDefaultInstance());
  }

  /** Returns {@code known} without reading it, if it is the latest. */
  public BackupManifest readLatestCut(BackupManifest known) throws IOException {
    int number = cuts.findLatestNumber();
    if (number == 0) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "%1$s has no continuous backup; run `pinlog backup create %1$s --continuous` on the primary, until it reports its first cut"
              .formatted(cuts));
    }
    return number == known.getNumber() ? known : cuts.readManifest(number);
  }

  public PartitionIndex readIndex(PartitionBackup partition) throws IOException {
    return new BackupVerifier(cuts).readIndex(partition);
  }

  /** Returns the verified content. */
  public byte[] readFile(BackupFile file) throws IOException {
    return cuts.readFile(file);
  }

  public Optional<PrimaryFence> findFence() throws IOException {
    return findMessage(FENCE_NAME, PrimaryFence.parser());
  }

  public Optional<Promotion> findPromotion() throws IOException {
    return findMessage(PROMOTION_NAME, Promotion.parser());
  }

  /** Fails with {@code CONFLICT} if {@code fence} is not that of {@code standbyClusterId}. */
  public void checkFenceOwner(PrimaryFence fence, String standbyClusterId) {
    if (!fence.getStandbyClusterId().equals(standbyClusterId)) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Another standby of %s, cluster %s, was promoted, so cluster %s cannot be"
              .formatted(cuts, fence.getStandbyClusterId(), standbyClusterId));
    }
  }

  /**
   * Returns the fence of {@code primaryClusterId}. Fails with {@code CONFLICT} if the location has
   * the fence of another cluster.
   */
  Optional<PrimaryFence> findOwnFence(String primaryClusterId) throws IOException {
    Optional<PrimaryFence> fence = findFence();
    fence.ifPresent(found -> checkPrimary(found.getPrimaryClusterId(), primaryClusterId));
    return fence;
  }

  /** Fails with {@code CONFLICT} if the location has a file of another cluster's promotion. */
  void checkNoForeignPromotion(String primaryClusterId) throws IOException {
    findFence().ifPresent(found -> checkPrimary(found.getPrimaryClusterId(), primaryClusterId));
    findPromotion()
        .ifPresent(found -> checkPrimary(found.getCut().getClusterId(), primaryClusterId));
  }

  private void checkPrimary(String foundClusterId, String expectedClusterId) {
    if (!foundClusterId.equals(expectedClusterId)) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "%s has the promotion of a standby of cluster %s, not of cluster %s; use a new location"
              .formatted(cuts, foundClusterId, expectedClusterId));
    }
  }

  @Override
  public String toString() {
    return cuts.toString();
  }

  /**
   * Fails with {@code CONFLICT} unless this process's files in a directory get the owner of the
   * cuts. They are private, so the shipper and the nodes could not read them.
   */
  void checkFileOwner() throws IOException {
    Optional<Path> directory = cuts.findDirectory();
    if (directory.isEmpty()) {
      return;
    }
    UserPrincipal expected = Files.getOwner(directory.get().resolve(BackupLocation.CUT_DIRECTORY));
    // A network file system may map the user to another.
    Path probe = Files.createTempFile(directory.get(), "promotion", ".tmp");
    try {
      UserPrincipal found = Files.getOwner(probe);
      if (!found.equals(expected)) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Expected to run as user %s, who owns the cuts in %s, found user %s, whose fence the nodes could not read"
                .formatted(expected.getName(), cuts, found.getName()));
      }
    } finally {
      Files.delete(probe);
    }
  }

  /** Returns the fence that was created first. */
  PrimaryFence createFence(PrimaryFence fence) throws IOException {
    checkFileOwner();
    return createMessage(FENCE_NAME, fence, PrimaryFence.parser());
  }

  /** Returns the promotion that was created first. Must follow the fence. */
  Promotion createPromotion(Promotion promotion) throws IOException {
    return createMessage(PROMOTION_NAME, promotion, Promotion.parser());
  }

  private <T extends MessageLite> T createMessage(String name, T message, Parser<T> parser)
      throws IOException {
    byte[] content = ChecksummedFile.encodeContent(message.toByteArray(), FORMAT_VERSION);
    Optional<Path> directory = cuts.findDirectory();
    if (directory.isEmpty()) {
      // A store that ignores If-None-Match would replace it.
      if (cuts.findObject(name).isEmpty()) {
        cuts.callStore(() -> cuts.store.createObject(name, content));
      }
    } else {
      synchronized (CREATION_LOCK) {
        try (FileChannel channel =
                PrivateFiles.openChannel(
                    directory.get().resolve("promotion.lock"),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE);
            FileLock _ = channel.lock()) {
          cuts.store.createObject(name, content);
          cuts.store.syncObject(name);
        }
      }
    }
    return findMessage(name, parser)
        .orElseThrow(() -> new IOException(cuts + " does not return the new object " + name));
  }

  private <T> Optional<T> findMessage(String name, Parser<T> parser) throws IOException {
    Optional<byte[]> bytes = cuts.findObject(name);
    try {
      return bytes.isEmpty()
          ? Optional.empty()
          : Optional.of(
              parser.parseFrom(ChecksummedFile.decodeContent(bytes.get(), FORMAT_VERSION, name)));
    } catch (CorruptDataException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Cannot read " + cuts + ": " + e.getMessage(), e);
    }
  }
}
