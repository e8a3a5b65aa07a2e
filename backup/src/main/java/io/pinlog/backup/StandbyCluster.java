package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.AdoptRequest;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.BlobRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.api.v1.PrimaryFence;
import io.pinlog.api.v1.Promotion;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ReleaseClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a cluster a standby, and promotes it. Every step can be repeated, also by a concurrent
 * command. The nodes load the cuts themselves. Not thread-safe; blocks.
 */
public final class StandbyCluster {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final Duration RETRY_DELAY = Duration.ofMillis(300);

  private final PinlogClient client;
  private final ClusterClient cluster;
  private final ClusterReader reader;
  private final Consumer<String> progress;
  private final StandbyReplicas replicas;

  public StandbyCluster(PinlogClient client, Consumer<String> progress) {
    this.client = client;
    this.progress = progress;
    cluster = new ClusterClient(client);
    reader = new ClusterReader(client);
    replicas = new StandbyReplicas(cluster, progress);
  }

  /** Returns once the nodes have shown that they can read {@code location}. */
  public void startFollowing(StandbyLocation location) throws IOException {
    BackupManifest cut = location.readLatestCut();
    String clusterId = await(cluster.getClusterMap()).getClusterId();
    location.findFence().ifPresent(fence -> location.checkFenceOwner(fence, clusterId));
    String url = location.cuts.getUrl().replaceFirst("/$", "");
    BackupRestorer restorer = new BackupRestorer(client, location.cuts, cut);
    checkFeatureLevel(cut);
    repeatOnConcurrentChange(
        () -> {
          List<GroupInfo> partitions = await(cluster.listPartitions());
          checkEmpty(partitions, url);
          if (!Parallel.mapAll(partitions, reader::isRestoring).contains(true)) {
            restorer.checkNoGroups();
          }
          RestoreCommand follow = RestoreCommand.newBuilder().setFollow(url).build();
          for (GroupInfo partition : partitions) {
            restorer.executeCommand(
                PartitionBackup.newBuilder().setSlots(partition.getSlots()).build(), follow);
          }
          if (findEntry(Protocol.STANDBY_KEY).isEmpty()) {
            restorer.writeMetadata(
                List.of(
                    createEntry(Protocol.STANDBY_KEY, ByteString.copyFromUtf8(url)),
                    // The write fails if that key exists by then.
                    MetadataEntry.newBuilder().setKey(Protocol.PROMOTION_KEY).build()),
                /* requiresStandby= */ false);
          }
          // A deploy may have written to the metadata before that key.
          checkEmpty(partitions, url);
        },
        /* repeatsConflict= */ false);
    replicas.awaitMajorities(
        "to read " + location,
        report ->
            report.getProblem().isEmpty()
                && (report.getLoadedBytes() > 0 || report.getCutTimeMs() > 0));
    // The nodes copy the later ones.
    List<MetadataEntry> tokenEntries = new StandbyTokens(location).listEntries(cut);
    repeatOnConcurrentChange(
        () -> restorer.writeMissingEntries(tokenEntries), /* repeatsConflict= */ true);
  }

  /**
   * Returns the cut that a promotion would now choose without a final one, after the promotion's
   * checks. Changes nothing.
   */
  public Promotion previewPromotion() throws IOException {
    MetadataEntry role = readRole();
    if (role.getKey().equals(Protocol.PROMOTION_KEY)) {
      return Promotion.parseFrom(role.getValue());
    }
    StandbyLocation location = StandbyLocation.openLocation(role.getValue().toStringUtf8());
    String clusterId = await(cluster.getClusterMap()).getClusterId();
    location.checkFileOwner();
    Optional<PrimaryFence> fence = location.findFence();
    fence.ifPresent(found -> location.checkFenceOwner(found, clusterId));
    Optional<Promotion> chosen = location.findPromotion();
    Promotion promotion =
        chosen.isPresent() ? chosen.get() : createPromotion(location, location.readLatestCut());
    if (fence.isEmpty()) {
      checkPromotable(location, promotion.getCut());
    } else {
      checkFeatureLevel(promotion.getCut());
    }
    return promotion;
  }

  /** Waits up to {@code finalCutTimeout} for the fenced primary's final cut. */
  public Promotion promoteCluster(Duration finalCutTimeout) throws IOException {
    MetadataEntry role = readRole();
    Promotion promotion =
        role.getKey().equals(Protocol.PROMOTION_KEY)
            ? Promotion.parseFrom(role.getValue())
            : chooseCut(
                StandbyLocation.openLocation(role.getValue().toStringUtf8()), finalCutTimeout);
    if (role.getKey().equals(Protocol.STANDBY_KEY)) {
      // The primary's level may have risen since the check before the fence.
      checkFeatureLevel(promotion.getCut());
    }
    repeatOnConcurrentChange(() -> restoreCut(promotion), /* repeatsConflict= */ true);
    return promotion;
  }

  private Promotion chooseCut(StandbyLocation location, Duration finalCutTimeout)
      throws IOException {
    String clusterId = await(cluster.getClusterMap()).getClusterId();
    BackupManifest cut = location.readLatestCut();
    if (location.findFence().isEmpty()) {
      checkPromotable(location, cut);
    }
    location.checkFenceOwner(
        location.createFence(
            PrimaryFence.newBuilder()
                .setPrimaryClusterId(cut.getClusterId())
                .setStandbyClusterId(clusterId)
                .build()),
        clusterId);
    progress.accept("Created the fence in " + location + "; waiting for the primary's final cut");
    Stopwatch elapsed = Stopwatch.createStarted();
    while (true) {
      Optional<Promotion> chosen = location.findPromotion();
      if (chosen.isPresent()) {
        return chosen.get();
      }
      cut = location.readLatestCut(cut);
      if (cut.getIsFinal() || elapsed.elapsed().compareTo(finalCutTimeout) >= 0) {
        return location.createPromotion(createPromotion(location, cut));
      }
      Parallel.sleepFor(POLL_INTERVAL);
    }
  }

  /** A fence is permanent, so it is created only for a standby that can take over. */
  private void checkPromotable(StandbyLocation location, BackupManifest cut) throws IOException {
    BackupRestorer restorer = new BackupRestorer(client, location.cuts, cut);
    checkFeatureLevel(cut);
    int targetLevel = FeatureLevels.getActiveLevel(await(cluster.getClusterMap()));
    Parallel.runAll(
        await(cluster.listPartitions()),
        partition -> {
          Optional<PartitionBackup> source =
              StandbyLocation.findPartition(cut, partition.getSlots());
          if (source.isPresent()) {
            BackupRestorer.checkImportBuckets(
                restorer.readActivation(source.get()).getCatalog(),
                partition.getSlots(),
                targetLevel);
          }
        });
    replicas.awaitMajorities(
        "to load a cut, before the primary is fenced",
        report ->
            report.getIsStaged() || (report.getProblem().isEmpty() && report.getCutTimeMs() > 0));
  }

  private void checkFeatureLevel(BackupManifest cut) {
    StandbyLocation.checkFeatureLevel(cut, await(cluster.getClusterMap()));
  }

  private void restoreCut(Promotion promotion) throws IOException {
    BackupManifest cut = promotion.getCut();
    BackupRestorer restorer =
        new BackupRestorer(client, StandbyLocation.openLocation(promotion.getUrl()).cuts, cut);
    Optional<MetadataEntry> standbyEntry = findEntry(Protocol.STANDBY_KEY);
    if (standbyEntry.isPresent()) {
      progress.accept("Loading cut " + cut.getNumber());
      Parallel.runAll(cut.getReleaseFilesList(), file -> restoreRelease(restorer, file));
      adoptCut(restorer, cut);
      restorer.restoreTokens(progress);
      restorer.restoreMetadata(/* requiresStandby= */ true);
      restorer.writeMetadata(
          List.of(
              standbyEntry.get().toBuilder().clearValue().build(),
              createEntry(Protocol.PROMOTION_KEY, summarizePromotion(promotion).toByteString())),
          /* requiresStandby= */ true);
    }
    List<GroupInfo> partitions = await(cluster.listPartitions());
    List<PartitionBackup> inactive =
        Parallel.mapAll(
                partitions,
                partition ->
                    reader.isRestoring(partition)
                        ? Optional.of(restorer.selectBackup(partition, partitions.size()))
                        : Optional.<PartitionBackup>empty())
            .stream()
            .flatMap(Optional::stream)
            .toList();
    if (inactive.isEmpty()) {
      restorer.restoreCallerToken(progress);
    } else {
      restorer.activatePartitions(inactive, progress);
    }
  }

  /** The nodes have fetched all but the newest JARs. */
  private void restoreRelease(BackupRestorer restorer, BackupFile file) throws IOException {
    BlobRequest.Builder status =
        BlobRequest.newBuilder()
            .setRelease(file.getSha256())
            .setGetStatus(Empty.getDefaultInstance());
    if (await(client.execute(Request.newBuilder().setBlob(status).build())).getBlob().getStored()) {
      Futures.<@Nullable Void>await(new ReleaseClient(client).replicateRelease(file.getSha256()));
    } else {
      restorer.restoreRelease(file);
    }
  }

  private void adoptCut(BackupRestorer restorer, BackupManifest cut) {
    Map<GroupInfo, List<Long>> stagedNodeIds = replicas.awaitStagedReplicas();
    NodeRequests nodes = new NodeRequests(client, progress);
    Parallel.runConcurrently(
        List.copyOf(stagedNodeIds.entrySet()),
        staged -> {
          restorer.executeCommand(
              restorer.selectBackup(staged.getKey(), stagedNodeIds.size()),
              RestoreCommand.newBuilder().setPromote(Empty.getDefaultInstance()).build());
          nodes.callLeader(
              staged.getKey(),
              BackupRequest.newBuilder()
                  .setAdopt(
                      AdoptRequest.newBuilder()
                          .setBackupId(cut.getBackupId())
                          .addAllNodeIds(staged.getValue())),
              NodeRequests.TRANSFER_TIMEOUT);
        });
  }

  private void checkEmpty(List<GroupInfo> partitions, String url) {
    Optional<StoredCatalog> used =
        reader.readCatalogs(partitions).stream()
            .map(BackupResponse::getCatalog)
            .filter(catalog -> catalog.getRevision() > 0 && !catalog.getStandbyUrl().equals(url))
            .findAny();
    if (used.isPresent()
        || !reader.readMetadata().stream()
            .allMatch(
                entry ->
                    ClusterReader.isTokenEntry(entry)
                        || entry.getKey().equals(Protocol.STANDBY_KEY))) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Expected an empty cluster, found %s; create a new cluster for the standby"
              .formatted(
                  used.map(StoredCatalog::getStandbyUrl)
                      .filter(other -> !other.isEmpty())
                      .map(other -> "a standby of " + other)
                      .orElse("releases, deployments or stream types")));
    }
  }

  /** Returns the entry of a standby, or the one with which its promotion has replaced that. */
  private MetadataEntry readRole() {
    return findEntry(Protocol.STANDBY_KEY)
        .or(() -> findEntry(Protocol.PROMOTION_KEY))
        .orElseThrow(
            () ->
                new PinlogException(
                    ErrorCode.CONFLICT,
                    "Expected a standby, found a cluster on which `pinlog cluster init --standby-of` has not completed; check --address"));
  }

  private Optional<MetadataEntry> findEntry(String key) {
    return reader.readMetadata().stream().filter(entry -> entry.getKey().equals(key)).findAny();
  }

  /** The releases have been restored by then. */
  private static Promotion summarizePromotion(Promotion promotion) {
    return promotion.toBuilder().setCut(promotion.getCut().toBuilder().clearReleaseFiles()).build();
  }

  private static Promotion createPromotion(StandbyLocation location, BackupManifest cut) {
    return Promotion.newBuilder().setUrl(location.cuts.getUrl()).setCut(cut).build();
  }

  private static MetadataEntry createEntry(String key, ByteString value) {
    return MetadataEntry.newBuilder().setKey(key).setValue(value).build();
  }

  private interface Step {
    void runStep() throws IOException;
  }

  /** Repeats {@code step} after a split, a change of a leader, or another command's write. */
  private static void repeatOnConcurrentChange(Step step, boolean repeatsConflict)
      throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        step.runStep();
        return;
      } catch (PinlogException e) {
        boolean isConcurrentChange =
            e.getCode() == ErrorCode.WRONG_PARTITION
                || e.getCode() == ErrorCode.NOT_FOUND
                || (repeatsConflict && e.getCode() == ErrorCode.CONFLICT);
        if (!isConcurrentChange || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
      Parallel.sleepFor(RETRY_DELAY);
    }
  }
}
