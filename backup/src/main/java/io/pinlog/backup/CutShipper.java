package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.PartitionIndex;
import io.pinlog.api.v1.PrimaryFence;
import io.pinlog.api.v1.Request;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.objectstore.ObjectStores;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Runs a continuous backup: one cut after another, each a complete backup that replaces the one
 * before it. When a promotion has created the fence, it fences the cluster and adds a final cut.
 *
 * <p>A cut is published only if its history contains that of the previous cut, and the location has
 * its files. Not thread-safe; blocks.
 */
public final class CutShipper {
  private static final Duration CUT_INTERVAL = Duration.ofSeconds(1);

  /** A marker makes every replica flush. Between two markers, each cut repeats the tail. */
  private static final Duration MARKER_INTERVAL = Duration.ofSeconds(4);

  /** A follower that needs longer for one layer continues with a later cut. */
  private static final Duration FILE_RETENTION = Duration.ofSeconds(30);

  private static final Duration CUT_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(10);

  private final PinlogClient client;
  private final BackupLocation root;
  private final StandbyLocation location;
  private final BackupWriter manifests;
  private final CutCollector collector;
  private final ExecutorService deletionThreads = Executors.newVirtualThreadPerTaskExecutor();
  private final String token;
  private final Consumer<String> progress;
  private final NodeRequests nodes;
  private final FailureReporter cutFailures;
  private final FailureReporter compactionFailures;
  private final FailureReporter deletionFailures;

  private BackupManifest latest = BackupManifest.getDefaultInstance();

  /** Stopped while a marker is due. */
  private Stopwatch tailAge = Stopwatch.createUnstarted();

  private boolean reportsNextCut = true;
  private boolean isMetadataWatching;

  /** {@code token} is the one with which the client authenticates, or "" without security. */
  public CutShipper(
      PinlogClient client, BackupLocation root, String token, Consumer<String> progress) {
    this(client, root, token, progress, FILE_RETENTION);
  }

  CutShipper(
      PinlogClient client,
      BackupLocation root,
      String token,
      Consumer<String> progress,
      Duration fileRetention) {
    this.client = client;
    this.root = root;
    this.token = token;
    this.progress = progress;
    location = new StandbyLocation(root);
    manifests = new BackupWriter(client, location.cuts);
    collector = new CutCollector(root, fileRetention, deletionThreads);
    nodes = new NodeRequests(client, progress);
    cutFailures = new FailureReporter("ship a cut", progress);
    compactionFailures = new FailureReporter("merge small layers", progress);
    deletionFailures = new FailureReporter("delete unused files", progress);
  }

  static PinlogException createMixedLocationError(BackupLocation location) {
    return new PinlogException(
        ErrorCode.CONFLICT,
        location + " has backups that are not continuous; use another location for --continuous");
  }

  /** Returns the final cut. After the start, it outlasts failures of the cluster and the store. */
  public BackupManifest shipUntilFenced() throws IOException, InterruptedException {
    ClusterMap map = await(new ClusterClient(client).getClusterMap());
    FeatureLevels.requireFourthLevel(FeatureLevels.getActiveLevel(map), "A continuous backup");
    try (Closeable _ = root.lockLocation();
        Closeable _ = this::stopDeletions) {
      if (root.findLatestNumber() > 0) {
        throw createMixedLocationError(root);
      }
      latest = manifests.readPreviousManifest(map);
      if (latest.getIsFinal()) {
        return latest;
      }
      location.checkNoForeignPromotion(map.getClusterId());
      LayerWriter writer =
          new LayerWriter(
              client,
              location.cuts,
              latest,
              map.getClusterId(),
              LayerWriter.Mode.CONTINUOUS,
              progress);
      writer.startUploads();
      sendToPartitions(BackupRequest.newBuilder().setWatchFence(root.getUrl()));
      while (!latest.getIsFinal()) {
        Stopwatch elapsed = Stopwatch.createStarted();
        Duration interval = CUT_INTERVAL;
        try {
          if (!tryShipCut(writer, map.getClusterId())) {
            interval = CUT_RETRY_DELAY;
          }
        } catch (IOException | UncheckedIOException | PinlogException e) {
          reportFailure(e);
        }
        if (!latest.getIsFinal()) {
          Thread.sleep(Math.max(0, interval.minus(elapsed.elapsed()).toMillis()));
        }
      }
      return latest;
    }
  }

  /** No deletion may outlast the lock of the location. */
  private void stopDeletions() {
    deletionThreads.shutdownNow();
    deletionThreads.close();
  }

  /** Returns false if the next attempt is due at once. */
  private boolean tryShipCut(LayerWriter writer, String clusterId) throws IOException {
    ClusterMap map = await(new ClusterClient(client).getClusterMap());
    if (!map.getClusterId().equals(clusterId)) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Expected cluster %s at the addresses, found cluster %s"
              .formatted(clusterId, map.getClusterId()));
    }
    Optional<PrimaryFence> fence = location.findOwnFence(clusterId);
    // The level may rise while the shipper runs.
    boolean fencesMetadata = FeatureLevels.getActiveLevel(map) >= FeatureLevels.FIFTH_LEVEL;
    if (fencesMetadata && !isMetadataWatching) {
      sendToMetadataGroup(BackupRequest.newBuilder().setWatchFence(root.getUrl()));
      isMetadataWatching = true;
    }
    if (fence.isPresent()) {
      BackupRequest.Builder request =
          BackupRequest.newBuilder().setFence(fence.get().getStandbyClusterId());
      sendToPartitions(request);
      if (fencesMetadata) {
        sendToMetadataGroup(request);
      }
    }
    if (!tailAge.isRunning() || tailAge.elapsed().compareTo(MARKER_INTERVAL) >= 0) {
      tailAge = writer.runRounds();
    }
    BackupManifest.Builder manifest =
        manifests.startManifest(latest, await(new ClusterClient(client).getClusterMap()), token);
    List<PartitionIndex> indexes = writer.tryWriteCut(manifest);
    if (indexes.isEmpty()) {
      reportObstacle(writer.getObstacle());
      writer.followSplits();
      return false;
    }
    // The leaders may have fenced the partitions, but not yet the metadata that this cut has read.
    manifest.setIsFinal(
        fence.isPresent()
            && indexes.stream()
                .noneMatch(index -> index.getActivation().getCatalog().getFencedBy().isEmpty()));
    BackupManifest cut = manifest.build();
    TokenRevocations.checkNotBehind(location.cuts, latest, cut);
    CutCollector.DeletionResult deletion = collector.finishDeletion(cut, indexes);
    if (deletion.failure().isPresent()) {
      reportMaintenanceFailure(deletion.failure().get(), deletionFailures);
    } else if (deletion.hasEnded()) {
      deletionFailures.recordSuccess();
    }
    if (deletion.affectsCut()) {
      writer.requireListing();
    }
    if (!writer.confirmFiles(cut, indexes)) {
      tailAge.reset();
      return true;
    }
    publishCut(cut);
    collector.addCut(latest, indexes);
    writer.startNextBackup(latest);
    if (location.findFence().isPresent()) {
      return false;
    }
    if (tailAge.elapsed().plus(CUT_INTERVAL).compareTo(MARKER_INTERVAL) >= 0) {
      tailAge.reset();
      compactChains(writer);
    }
    collector.startDeletion(latest);
    return true;
  }

  private void compactChains(LayerWriter writer) {
    try {
      writer.compactChains();
      compactionFailures.recordSuccess();
    } catch (UncheckedIOException | PinlogException e) {
      reportMaintenanceFailure(e, compactionFailures);
    }
  }

  /** The cuts continue without compactions and deletions. */
  private static void reportMaintenanceFailure(Exception error, FailureReporter failures) {
    checkRepeatable(error);
    failures.recordFailure(describeError(error));
  }

  /** Repeats a failed write, which may have stored the manifest, until its outcome is known. */
  private void publishCut(BackupManifest cut) {
    while (true) {
      try {
        location.cuts.writeManifest(cut);
        // The number was also free if another shipper has used it, and deleted that cut since.
        if (location.cuts.findLatestNumber() > cut.getNumber()) {
          throw location.cuts.createConflict();
        }
        break;
      } catch (IOException | PinlogException e) {
        reportFailure(e);
        Parallel.sleepFor(CUT_INTERVAL);
      }
    }
    latest = cut;
    cutFailures.recordSuccess();
    if (reportsNextCut) {
      reportsNextCut = false;
      progress.accept("Shipped cut %s to %s; continuing".formatted(cut.getNumber(), location));
    }
  }

  private void reportFailure(Exception error) {
    checkRepeatable(error);
    reportObstacle(describeError(error));
  }

  private static String describeError(Exception error) {
    return error instanceof IOException failure
        ? ObjectStores.describeError(failure)
        : String.valueOf(error.getMessage());
  }

  /** Throws {@code error} if no later attempt can succeed. */
  private static void checkRepeatable(Exception error) {
    if (error instanceof PinlogException failure
        && !CutChoice.canRepeat(failure)
        && Throwables.getCausalChain(error).stream().noneMatch(IOException.class::isInstance)) {
      throw failure;
    }
  }

  private void reportObstacle(String obstacle) {
    reportsNextCut |= cutFailures.recordFailure(obstacle);
  }

  private void sendToMetadataGroup(BackupRequest.Builder request) {
    await(
        client.execute(
            Request.newBuilder()
                .setGroupId(Protocol.METADATA_GROUP_ID)
                .setBackupRequest(request)
                .build(),
            COMMAND_TIMEOUT));
  }

  /** Also reaches both halves of a partition that splits meanwhile. */
  private void sendToPartitions(BackupRequest.Builder request) {
    BackupRequest built = request.build();
    while (true) {
      try {
        Parallel.runConcurrently(
            await(new ClusterClient(client).listPartitions()),
            partition -> nodes.callLeader(partition, built.toBuilder(), COMMAND_TIMEOUT));
        return;
      } catch (PinlogException e) {
        reportFailure(e);
        Parallel.sleepFor(CUT_INTERVAL);
      }
    }
  }
}
