package io.pinlog.server.cluster;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.netty.channel.ChannelPipeline;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterRequest;
import io.pinlog.api.v1.ClusterTime;
import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.ControlResponse;
import io.pinlog.api.v1.Gossip;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.PeerHeartbeat;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.FrameCodec.GroupMessage;
import io.pinlog.core.replica.HostEnvironment;
import io.pinlog.core.replica.ReplicaEvent;
import io.pinlog.core.replica.ReplicaOptions;
import io.pinlog.core.replica.Transport;
import io.pinlog.core.replica.host.ReplicaHost;
import io.pinlog.server.backup.BackupService;
import io.pinlog.server.backup.FenceWatcher;
import io.pinlog.server.backup.RestoreActivator;
import io.pinlog.server.backup.StagingArea;
import io.pinlog.server.backup.StandbyFollower;
import io.pinlog.server.disk.DiskMonitor;
import io.pinlog.server.disk.DiskUsageTracker;
import io.pinlog.server.disk.LogRetention;
import io.pinlog.server.disk.SyncTimer;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.group.LocalGroup;
import io.pinlog.server.group.ReplicaManager;
import io.pinlog.server.leadership.LeadershipManager;
import io.pinlog.server.leadership.WarmUp;
import io.pinlog.server.leadership.WorkerMonitor;
import io.pinlog.server.membership.ClusterNodeConfig;
import io.pinlog.server.membership.DataDirectory;
import io.pinlog.server.membership.Membership;
import io.pinlog.server.purge.NodePurger;
import io.pinlog.server.scrub.DivergenceMonitor;
import io.pinlog.server.scrub.LogScrubTarget;
import io.pinlog.server.scrub.ScrubService;
import io.pinlog.server.scrub.ScrubTarget;
import io.pinlog.server.threads.NodeLoop;
import io.pinlog.server.threads.NodeThreads;
import io.pinlog.server.transport.ControlClient;
import io.pinlog.server.transport.LocalIdentity;
import io.pinlog.server.transport.PeerDialer;
import io.pinlog.server.transport.PeerListener;
import io.pinlog.server.transport.PeerTransport;
import io.pinlog.storage.runs.BackgroundThreads;
import io.pinlog.storage.runs.RunEnvironment;
import io.pinlog.storage.runs.StoreOptions;
import io.pinlog.storage.runs.StoreStatistics;
import io.pinlog.storage.wal.DiskDirectory;
import io.pinlog.storage.wal.LogOptions;
import io.pinlog.storage.wal.SegmentedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Wires the parts of a node together, and closes them in reverse order. */
final class NodeRuntime implements ClusterNode, PeerListener {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRuntime.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(20);
  private static final Duration CONTROL_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_CONTROL_INTERVAL = Duration.ofSeconds(1);

  private final Closer closer;
  private final Membership membership;
  private final NodeThreads threads;
  private final GroupTable groups = new GroupTable();
  private final RunEnvironment stores;
  private final PeerTransport transport;
  private final ReplicaHost host;
  private final DiskSupervisor disk;
  private final DivergenceMonitor divergence;
  private final LogRetention logRetention;
  private final GossipService gossip;
  private final ResourceMonitor resources;
  private final StatusReporter statuses;
  private final ControlPlane controlPlane;
  private final BackupService backups;
  private final StandbyFollower standby;
  private final LeadershipManager leadership;
  private final RestartTokens restartTokens;
  private long logIndexSum;
  private volatile boolean isReplicating;

  /** Drops the replicas' frames until {@link #startReplication}. */
  private final class ReplicaTransport implements Transport {
    @Override
    public boolean sendFrame(long peerId, List<GroupMessage> messages) {
      return isReplicating && transport.sendFrame(peerId, messages);
    }

    @Override
    public boolean isWritable(long peerId) {
      return transport.isWritable(peerId);
    }
  }

  private NodeRuntime(ClusterNodeConfig config, Closer closer) throws IOException {
    this.closer = closer;
    SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
    DataDirectory directory = closer.register(DataDirectory.open(config.dataDirectory()));
    membership = new Membership(directory, config);
    threads = new NodeThreads(config.fatalErrorHandler());
    closer.register(threads::close);
    SyncTimer syncTimer = new SyncTimer();
    SegmentedLog log =
        closer.register(openLog(directory, syncTimer, membership, threads, random.split()));
    BackgroundThreads storeThreads = new BackgroundThreads();
    closer.register(storeThreads::close);
    StoreOptions options = StoreOptions.createForHeap(config.memoryBytes());
    stores =
        new RunEnvironment(
            options.withFilterBytes(
                Long.getLong("pinlog.store.filterBytes", options.filterBytes())),
            storeThreads,
            random.split(),
            config.fatalErrorHandler());

    PeerDialer dialer =
        new PeerDialer(
            new LocalIdentity(
                membership.getNodeId(),
                random.nextLong(),
                () -> membership.getMap().getClusterId(),
                membership::isBanned,
                () -> FeatureLevels.getRequiredLevel(membership.getMap())),
            config.credentials());
    closer.register(dialer::close);
    transport = new PeerTransport(dialer, this, threads.getEventLoop());
    closer.register(transport::close);
    host =
        new ReplicaHost(
            membership.getNodeId(),
            ReplicaOptions.DEFAULT.limitToHeap(config.memoryBytes()),
            new HostEnvironment(
                log,
                new ReplicaTransport(),
                threads::runOnLoop,
                NodeRuntime::getClockMs,
                random,
                config.fatalErrorHandler()));
    host.addEventListener(NodeRuntime::logEvent);
    restartTokens = new RestartTokens(directory.getRestartFile(), host, threads);
    restartTokens.loadTokens();
    standby = new StandbyFollower(directory, stores, membership, groups);
    closer.register(standby::close);
    StagingArea staging = new StagingArea(directory, stores, standby);
    closer.register(staging::close);
    ReplicaManager replicas =
        new ReplicaManager(
            membership,
            threads,
            host,
            groups,
            groupId ->
                stores.openStore(directory.getGroupDirectory(groupId), hasPeerReplicas(membership)),
            groupId -> (backupId, consumer) -> staging.useStore(groupId, backupId, consumer));
    closer.register(replicas::close);
    backups =
        new BackupService(
            membership, groups, staging, config.memoryBytes(), threads.getControlExecutor());
    closer.register(backups::close);

    ControlClient control = new ControlClient(dialer);
    MapCommitter committer = new MapCommitter(membership, groups);
    MapService maps = new MapService(membership, groups, control, committer);
    DiskMonitor monitor =
        new DiskMonitor(
            config.dataDirectory(), syncTimer, () -> stores.getStatistics().largestStoreBytes());
    disk =
        new DiskSupervisor(
            membership,
            groups,
            transport,
            control,
            threads,
            monitor,
            new DiskUsageTracker(stores, monitor),
            config.dataDirectory());
    logRetention = new LogRetention(log, host, monitor, transport::getHeartbeats);
    ScrubService scrubs = closer.register(disk.getScrubService());
    divergence =
        new DivergenceMonitor(
            membership.getNodeId(),
            disk,
            scrubs,
            transport::getHeartbeats,
            transport::keepConnected);
    threads.runOnLoop(
        () ->
            host.addEventListener(
                event -> {
                  if (event.kind() == ReplicaEvent.Kind.IMPORT_COMPLETED) {
                    scrubs.onStateImported(event.groupId());
                  }
                }));
    scrubs.addTarget(new LogScrubTarget(log.getScrubber()));
    scrubs.addTarget((_, report) -> report.addAllRepairs(directory.repairNodeFiles()));
    scrubs.addTarget((_, report) -> report.addAllRepairs(membership.repairClusterIdFile()));
    leadership =
        new LeadershipManager(
            membership, groups, transport, host, threads, disk::getDiskStatus, getClockMs());
    resources =
        new ResourceMonitor(
            new CoreSpeed(directory.getCoreSpeedFile(), CoreSpeed::timeCompressions),
            () -> Map.copyOf(Maps.transformValues(replicas.getStores(), stores::getStoredBytes)),
            disk::getDiskStatus);
    gossip =
        new GossipService(
            membership, groups, disk, resources, leadership, transport, NodeRuntime::getClockMs);
    statuses =
        new StatusReporter(
            () -> readClusterTime().getContradicted(),
            membership,
            groups,
            control,
            disk,
            resources,
            leadership,
            standby);
    controlPlane =
        new ControlPlane(
            membership,
            control,
            maps,
            statuses,
            scrubs,
            new NodePurger(
                directory, groups, replicas, stores, log.getPurger(), config.fatalErrorHandler()),
            () -> getClockMs() + readClusterTime().getMonotonicOffsetMs(),
            threads.getControlExecutor());
    closer.register(threads::stopControlThreads);
    startTasks(replicas, maps, committer);
  }

  static NodeRuntime open(ClusterNodeConfig config) throws IOException {
    Closer closer = Closer.create();
    boolean opened = false;
    try {
      NodeRuntime node = new NodeRuntime(config, closer);
      opened = true;
      return node;
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      if (!opened) {
        closer.close();
      }
    }
  }

  @Override
  public void startReplication() {
    isReplicating = true;
  }

  @Override
  public NodeLoop getLoop() {
    return threads.getLoop();
  }

  @Override
  public long getNodeId() {
    return membership.getNodeId();
  }

  @Override
  public ClusterTime readClusterTime() {
    ClusterMap map = membership.getMap();
    return transport.readClusterTime(
        map.getNodesList().stream().map(NodeInfo::getNodeId).collect(Collectors.toSet()));
  }

  @Override
  public StoreStatistics getStoreStatistics() {
    return stores.getStatistics();
  }

  @Override
  public void initializePeerPipeline(ChannelPipeline pipeline) {
    transport.initializePipeline(pipeline);
  }

  @Override
  public @Nullable LocalGroup findGroup(int groupId) {
    return groups.findGroup(groupId);
  }

  @Override
  public @Nullable LocalGroup findGroupBySlot(int slot) {
    return groups.findGroupBySlot(slot);
  }

  @Override
  public CompletableFuture<Response> handleRequest(ClusterRequest request) {
    return controlPlane.handleClusterRequest(request);
  }

  @Override
  public CompletableFuture<Response> handleBackupRequest(Request request) {
    return backups.handleRequest(request);
  }

  @Override
  public List<LedGroup> getLedGroups() {
    return groups.getLedGroups();
  }

  @Override
  public Optional<String> findStandbyUrl() {
    return standby.findUrl();
  }

  @Override
  public Map<Integer, StoredCatalog> getPreparedCatalogs() {
    return RestoreActivator.listPreparedCatalogs(groups);
  }

  @Override
  public boolean hasDeferredRevocation() {
    return RestoreActivator.hasDeferredRevocation(groups);
  }

  @Override
  public void addLedGroupsListener(Consumer<List<LedGroup>> listener) {
    groups.addListener(listener);
  }

  @Override
  public void setLeadershipEligible(boolean eligible) {
    membership.setWorkerEligible(eligible);
  }

  @Override
  public void setWorkerMonitor(WorkerMonitor worker) {
    leadership.setWorkerMonitor(worker);
  }

  @Override
  public void requireWarmUp(WarmUp warmUp) {
    leadership.requireWarmUp(warmUp);
  }

  @Override
  public boolean isReady() {
    return statuses.findReadinessProblem().isEmpty();
  }

  @Override
  public NodeStatus getNodeStatus() {
    return statuses.createNodeStatus();
  }

  @Override
  public ClusterMap getClusterMap() {
    return statuses.createMapWithLeaders();
  }

  @Override
  public Map<Integer, Long> getConfigurationIndexes() {
    return groups.getGroups().stream()
        .collect(
            Collectors.toMap(
                GroupRuntime::getGroupId,
                group -> group.getStateMachine().getConfigurationIndex()));
  }

  @Override
  public Set<ByteString> getReferencedReleases() {
    return groups.getGroups().stream()
        .flatMap(group -> group.getStateMachine().getReferencedReleases().stream())
        .collect(toUnmodifiableSet());
  }

  @Override
  public Set<Integer> getHostedGroupIds() {
    return membership.getHostedGroups().stream()
        .map(GroupInfo::getGroupId)
        .collect(toUnmodifiableSet());
  }

  @Override
  public void setReleaseMonitor(ReleaseMonitor releases) {
    disk.setReleaseMonitor(releases);
  }

  @Override
  public void addScrubTarget(ScrubTarget target) {
    disk.getScrubService().addTarget(target);
  }

  @Override
  public void handOffLeadership() {
    leadership.handOffLeadership();
    restartTokens.saveTokens();
  }

  @Override
  public synchronized void close() {
    membership.markStopping();
    try {
      closer.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Optional<String> findAddress(long peerId) {
    return membership.findPeerAddress(peerId);
  }

  @Override
  public PeerHeartbeat createHeartbeat(long peerId, PeerHeartbeat lastReceived) {
    return membership.createHeartbeat().toBuilder()
        .setWriteHashes(divergence.createExchange(peerId, lastReceived))
        .setDisk(disk.getDiskStatus())
        .setPeerIndexes(logRetention.getPeerIndexes())
        .setLeadership(leadership.getReport())
        .build();
  }

  @Override
  public void onReplicationFrame(long peerId, ByteBuffer frame) {
    host.receiveFrame(peerId, frame);
  }

  @Override
  public void onGossip(long peerId, Gossip message) {
    gossip.onGossip(peerId, message);
  }

  @Override
  public void onMisdirectedDial(String clusterId) {
    membership.setDialingClusterId(clusterId);
  }

  @Override
  public void onConnectionLost(long peerId) {
    threads.runOnLoop(() -> host.reportPeerDown(peerId));
    threads.reportActivity();
  }

  @Override
  public CompletableFuture<ControlResponse> onControlRequest(ControlRequest request) {
    return controlPlane.handleControlRequest(request);
  }

  private void startTasks(ReplicaManager replicas, MapService maps, MapCommitter committer) {
    membership.setChangeListener(() -> threads.runOnLoop(this::onMembershipChange));
    threads.repeatOnLoop(
        TICK_INTERVAL,
        Duration.ofMillis(ReplicaOptions.DEFAULT.raft().heartbeatMs()),
        this::runTick);
    disk.startTasks();
    threads.repeatOnLoop(
        LogRetention.INTERVAL, LogRetention.INTERVAL, logRetention::updateRetention);
    replicas.openRecoveredReplicas();
    // The peers have backed off, and a follower or learner sends nothing until its leader does.
    membership.getHostedGroups().stream()
        .flatMap(group -> ClusterMaps.listHostIds(group).stream())
        .filter(nodeId -> nodeId != membership.getNodeId())
        .forEach(transport::connectPeer);
    threads.repeatOnLoop(
        CONTROL_INTERVAL,
        IDLE_CONTROL_INTERVAL,
        () -> {
          leadership.applyPolicy(getClockMs());
          leadership.startElections(getClockMs());
        });
    threads.repeatWhileActive("Opening replicas", CONTROL_INTERVAL, replicas::openHostedReplicas);
    threads.repeatWhileActive(
        "Recording started groups",
        CONTROL_INTERVAL,
        () -> {
          replicas.recordStartedGroups();
          replicas.recordHeldGroups();
          replicas.recordRepairedGroups();
        });
    threads.repeatWhileActive(
        "Updating the cluster map",
        MapSynchronizer.INTERVAL,
        new MapSynchronizer(membership, transport, maps, gossip)::synchronizeMap);
    gossip.startTasks(threads);
    threads.repeatWhileActive(
        "Measuring resources", Duration.ofSeconds(1), resources::updateResources);
    threads.repeatWhileActive(
        "Releasing the resources of backups", IDLE_CONTROL_INTERVAL, backups::releaseResources);
    FenceWatcher fences = new FenceWatcher(membership, groups);
    threads.repeatInBackground(
        "Following the primary, or looking for its fence",
        FenceWatcher.INTERVAL,
        () -> {
          standby.followPrimary(maps::forwardUpdate);
          fences.checkFences();
        });
    threads.repeatInBackground(
        "Comparing writes", DivergenceMonitor.INTERVAL, divergence::compareWrites);
    threads.repeatInBackground("Committing map changes", Duration.ZERO, committer::commitChanges);
    PlacementController placement = new PlacementController(membership, groups, gossip, committer);
    threads.repeatWhileActive(
        "Planning placement",
        PlacementController.INTERVAL,
        () -> placement.updatePlacement(getClockMs()));
    threads.repeatWhileActive(
        "Splitting partitions",
        CONTROL_INTERVAL,
        () -> replicas.advanceSplits().forEach(maps::forwardUpdate));
    threads.repeatWhileActive(
        "Moving replicas",
        CONTROL_INTERVAL,
        new ReplicaMover(membership, groups, replicas, maps, statuses)::moveReplicas);
  }

  private void runTick() {
    host.setPaced(threads.getLoop().getRounds().hasLongIntervals());
    host.tick();
    threads.maybeAddThreads();
    threads
        .getLoop()
        .adaptPacing(transport.getConnectionCount(), leadership.getReport().getCpuPercent());
    long indexSum = 0;
    boolean leaderMissing = false;
    for (GroupRuntime group : groups.getGroups()) {
      indexSum += group.getStatus().lastIndex();
      leaderMissing |= group.getStatus().leaderId() == 0;
    }
    if (leaderMissing || indexSum != logIndexSum) {
      logIndexSum = indexSum;
      threads.reportActivity();
    }
  }

  private void onMembershipChange() {
    threads.reportActivity();
    host.setLostNodes(membership.getLostPeerIds());
    host.setStartedGroups(membership.getStartedGroupIds());
    host.setHeldGroups(membership.getHeldGroupIds());
    boolean atFourthLevel =
        FeatureLevels.getActiveLevel(membership.getMap()) >= FeatureLevels.FOURTH_LEVEL;
    host.setHealthExtended(atFourthLevel);
    if (atFourthLevel) {
      host.enableResumableTransfers();
    }
    leadership.applyPolicy(getClockMs());
    host.setMoveRate(
        (long) ClusterMaps.resolveSettings(membership.getMap()).getMoveMibPerSecond() << 20);
    groups.publishLedGroups();
    gossip.sendMap();
    transport.announceChange();
  }

  private static SegmentedLog openLog(
      DataDirectory directory,
      SyncTimer syncTimer,
      Membership membership,
      NodeThreads threads,
      SplittableRandom random)
      throws IOException {
    boolean repairable = hasPeerReplicas(membership);
    DiskDirectory logDirectory = DiskDirectory.open(directory.getLogDirectory());
    try {
      if (!repairable && logDirectory.listFiles().isEmpty()) {
        throw new CorruptDataException("The log in " + logDirectory + " is missing");
      }
      long retentionBytes =
          Long.getLong(LogRetention.RETENTION_PROPERTY, LogOptions.DEFAULT_RETENTION_BYTES);
      return SegmentedLog.open(
          syncTimer.wrapDirectory(logDirectory),
          LogOptions.createForRetention(retentionBytes, repairable),
          threads.getLogExecutor(),
          random,
          () -> ReplicaManager.recordLostEntries(membership, /* intactIds= */ Set.of()));
    } catch (CorruptDataException e) {
      throw new IOException(
          e.getMessage() + ". No other replica exists, so restore the data directory from a backup",
          e);
    }
  }

  private static boolean hasPeerReplicas(Membership membership) {
    return membership.getHostedGroups().stream()
        .allMatch(group -> group.getReplicaNodeIdsCount() > 1);
  }

  private static long getClockMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private static void logEvent(ReplicaEvent event) {
    Level level =
        switch (event.kind()) {
          case LOG_COMPACTED -> Level.DEBUG;
          case LEADERSHIP,
              TOKEN_CONFIRMED,
              EXPORT_STARTED,
              IMPORT_COMPLETED,
              CHILD_CREATED,
              SPLIT_APPLIED ->
              Level.INFO;
          default -> Level.WARN;
        };
    LOG.atLevel(level).log("Group {}: {}: {}", event.groupId(), event.kind(), event.detail());
  }
}
