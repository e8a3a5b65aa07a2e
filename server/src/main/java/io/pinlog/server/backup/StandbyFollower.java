package io.pinlog.server.backup;

import com.google.common.base.Stopwatch;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.PrimaryFence;
import io.pinlog.api.v1.Promotion;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StandbyReport;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.backup.StandbyLocation;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.partition.PartitionStateMachine;
import io.pinlog.core.placement.PartitionSplits;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.membership.DataDirectory;
import io.pinlog.server.membership.Membership;
import io.pinlog.storage.runs.RunEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has each of this node's replicas of a standby load the latest cut. They load only its chains: a
 * later cut replaces the tails, so those follow when a promotion has chosen one. Thread-safe;
 * blocks.
 */
public final class StandbyFollower implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyFollower.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** A load holds several copies of a piece. */
  private static final long HEAP_BYTES_PER_THREAD = 128 << 20;

  private static final long SCRUB_BYTES_PER_SECOND = 16 << 20;
  private static final int SCRUB_TIME_DIVISOR = 20;
  private static final Duration MIN_SCRUB_INTERVAL = Duration.ofSeconds(10);
  private static final Duration MAX_SCRUB_INTERVAL = Duration.ofDays(1);

  /** The longest time for which a promotion waits for the scrubs. */
  private static final Duration PROMOTION_SCRUB_TIMEOUT = Duration.ofSeconds(2);

  private final DataDirectory directory;
  private final RunEnvironment stores;
  private final Membership membership;
  private final GroupTable groups;
  private final Map<Integer, FollowedStore> storesByGroupId = new ConcurrentHashMap<>();

  /** It starts a thread only for a task. */
  private final ExecutorService loaders =
      Executors.newFixedThreadPool(
          Math.clamp(
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD,
              1,
              2 * Runtime.getRuntime().availableProcessors()),
          Thread.ofPlatform().daemon().name("standby-", 0).factory());

  private final ExecutorService scrubber =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("standby-scrub").factory());

  private final AtomicBoolean isScrubbing = new AtomicBoolean();
  private volatile long scrubDueNanos = System.nanoTime() + MIN_SCRUB_INTERVAL.toNanos();

  /** Only the polling thread uses these three. */
  private @Nullable StandbyLocation location;

  private BackupManifest latestCut = BackupManifest.getDefaultInstance();
  private OptionalLong promotionNanos = OptionalLong.empty();
  private volatile String locationProblem = "";

  public StandbyFollower(
      DataDirectory directory, RunEnvironment stores, Membership membership, GroupTable groups)
      throws IOException {
    this.directory = directory;
    this.stores = stores;
    this.membership = membership;
    this.groups = groups;
    directory.listStandbyGroupIds().forEach(this::getStore);
  }

  /** Returns once the node has no following replica, or the thread is interrupted. */
  public void followPrimary(Consumer<ClusterMapUpdate> mapUpdater) {
    while (true) {
      deleteUnusedStores();
      List<GroupRuntime> following =
          groups.getGroups().stream().filter(StandbyFollower::isFollowing).toList();
      if (following.isEmpty()) {
        return;
      }
      if (System.nanoTime() - scrubDueNanos >= 0 && !isScrubbing.getAndSet(true)) {
        scrubber.execute(this::scrubStores);
      }
      try {
        loadLatestCut(following, mapUpdater);
        locationProblem = "";
      } catch (IOException | RuntimeException e) {
        if (locationProblem.isEmpty()) {
          LOG.warn("Cannot follow the primary: {}", e.getMessage());
        }
        locationProblem = String.valueOf(e.getMessage());
      }
      try {
        Thread.sleep(POLL_INTERVAL);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  /** Returns the location that a replica follows. Does not block. */
  public Optional<String> findUrl() {
    return groups.getGroups().stream()
        .filter(StandbyFollower::isFollowing)
        .map(group -> getCatalog(group).getStandbyUrl())
        .findAny();
  }

  /** Returns a report with only the fields of a standby region. Does not block. */
  public ReplicaReport.Builder createReport(GroupRuntime group) {
    ReplicaReport.Builder report = ReplicaReport.newBuilder();
    StoredCatalog catalog = getCatalog(group);
    if (!catalog.getStandbyUrl().isEmpty()) {
      FollowedStore store = storesByGroupId.get(group.getGroupId());
      StandbyReport.Builder standby =
          store == null
              ? StandbyReport.newBuilder()
              : store.createReport(group.getStateMachine().getSlots());
      if (standby.getProblem().isEmpty()) {
        standby.setProblem(locationProblem);
      }
      report.setStandby(
          standby
              .setUrl(catalog.getStandbyUrl())
              .setIsStaged(standby.getIsStaged() || catalog.getHasAdoptedState()));
    }
    return report.setFencedBy(catalog.getFencedBy());
  }

  @Override
  public void close() {
    storesByGroupId.values().forEach(FollowedStore::stopLoading);
    // An interrupt would close the channels that a load shares with the store.
    loaders.close();
    scrubber.close();
    storesByGroupId.values().forEach(FollowedStore::closeStore);
  }

  /** Passes the promoted cut {@code backupId} to {@code consumer}, or returns false. */
  boolean useStore(int groupId, String backupId, Consumer<HistoryStore> consumer) {
    FollowedStore store = storesByGroupId.get(groupId);
    return store != null && store.useCompleteStore(backupId, consumer);
  }

  private void loadLatestCut(List<GroupRuntime> following, Consumer<ClusterMapUpdate> mapUpdater)
      throws IOException {
    if (location == null) {
      location = StandbyLocation.openLocation(getCatalog(following.getFirst()).getStandbyUrl());
    }
    StandbyLocation source = location;
    // In this order, no promotion chooses a cut before one that a replica has loaded.
    latestCut = source.readLatestCut(latestCut);
    Optional<PrimaryFence> fence = source.findFence();
    BackupManifest cut = latestCut;
    if (fence.isPresent()) {
      source.checkFenceOwner(fence.get(), membership.getMap().getClusterId());
      Optional<Promotion> promotion = source.findPromotion();
      if (promotion.isEmpty()) {
        return;
      }
      cut = promotion.get().getCut();
      promotionNanos = OptionalLong.of(promotionNanos.orElseGet(System::nanoTime));
    }
    StandbyLocation.checkFeatureLevel(cut, membership.getMap());
    long scrubDeadlineNanos = promotionNanos.orElse(0) + PROMOTION_SCRUB_TIMEOUT.toNanos();
    for (GroupRuntime group : following) {
      SlotRange slots = group.getStateMachine().getSlots();
      getStore(group.getGroupId())
          .startLoading(
              new FollowedStore.Target(source, cut, slots, fence.isPresent(), scrubDeadlineNanos),
              loaders);
    }
    for (GroupRuntime group : following) {
      requestSplitIfNeeded(group, cut, mapUpdater);
    }
  }

  /**
   * The log indexes of two partitions cannot merge, so the standby repeats the primary's splits.
   */
  private void requestSplitIfNeeded(
      GroupRuntime group, BackupManifest cut, Consumer<ClusterMapUpdate> mapUpdater) {
    ClusterMaps.findGroup(membership.getMap(), group.getGroupId())
        .filter(info -> group.isLeader() && !PartitionSplits.isSplitting(info))
        .filter(info -> StandbyLocation.findPartition(cut, info.getSlots()).isEmpty())
        .map(PartitionSplits::createRequest)
        .ifPresent(mapUpdater);
  }

  /** The followed stores are no replica's yet, so the node's other scrubs omit them. */
  private void scrubStores() {
    Stopwatch elapsed = Stopwatch.createStarted();
    try {
      List<FollowedStore> order = new ArrayList<>(storesByGroupId.values());
      // Restarts must not starve a store.
      Collections.shuffle(order);
      for (FollowedStore store : order) {
        store.scrubStore(
            byteCount ->
                LockSupport.parkNanos(
                    Duration.ofSeconds(byteCount).toNanos() / SCRUB_BYTES_PER_SECOND));
      }
    } catch (RuntimeException e) {
      LOG.warn("Cannot scrub the standby's stores", e);
    } finally {
      scrubDueNanos =
          System.nanoTime()
              + Math.clamp(
                  SCRUB_TIME_DIVISOR * elapsed.elapsed().toNanos(),
                  MIN_SCRUB_INTERVAL.toNanos(),
                  MAX_SCRUB_INTERVAL.toNanos());
      isScrubbing.set(false);
    }
  }

  private void deleteUnusedStores() {
    storesByGroupId.forEach(
        (groupId, store) -> {
          GroupRuntime group = groups.findGroup(groupId);
          boolean isUnused =
              group == null
                  ? membership.getHostedGroups().stream()
                      .noneMatch(hosted -> hosted.getGroupId() == groupId)
                  : !StagingArea.needsState(getCatalog(group));
          if ((isUnused || store.isStopped()) && store.tryDeleteStore()) {
            storesByGroupId.remove(groupId);
          }
        });
  }

  private FollowedStore getStore(int groupId) {
    return storesByGroupId.computeIfAbsent(
        groupId, _ -> new FollowedStore(directory.getStandbyDirectory(groupId), stores));
  }

  private static boolean isFollowing(GroupRuntime group) {
    StoredCatalog catalog = getCatalog(group);
    return !catalog.getStandbyUrl().isEmpty() && StagingArea.needsState(catalog);
  }

  private static StoredCatalog getCatalog(GroupRuntime group) {
    return group.getStateMachine() instanceof PartitionStateMachine partition
        ? partition.getCatalog()
        : StoredCatalog.getDefaultInstance();
  }
}
