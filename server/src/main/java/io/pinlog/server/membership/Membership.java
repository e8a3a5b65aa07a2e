package io.pinlog.server.membership;

import static java.util.stream.Collectors.toUnmodifiableMap;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.net.InetAddresses;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.MapDeltas;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapDelta;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeFile;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.PeerHeartbeat;
import io.pinlog.client.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node knows about itself and its cluster. Thread-safe. Getters never block. A lost node, or
 * a map change that concerns this node, is durable before it becomes visible.
 */
public final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  /** How often a map is saved for changes that concern only other nodes. */
  private static final Duration SAVE_INTERVAL = Duration.ofMinutes(1);

  /** Longer than the four fsyncs of a save take on a disk whose replicas still lead. */
  private static final Duration SAVE_STALL_TIME = Duration.ofSeconds(6);

  /** The node file, with the lookups that must not scan the map. */
  private record View(
      NodeFile file,
      Map<Long, NodeInfo> nodes,
      List<GroupInfo> hostedGroups,
      Set<Long> excludedIds,
      Set<Long> bannedIds) {
    View(NodeFile file) {
      this(
          file,
          file.getClusterMap().getNodesList().stream()
              .collect(toUnmodifiableMap(NodeInfo::getNodeId, node -> node)),
          ClusterMaps.listHostedGroups(file.getClusterMap(), file.getNodeId()),
          Stream.concat(
                  file.getLostNodeIdsList().stream(),
                  file.getClusterMap().getRemovedNodeIdsList().stream())
              .collect(toUnmodifiableSet()),
          ClusterMaps.listBannedIds(file.getClusterMap()));
    }

    /** Returns the file without the groups and nodes that this node needs no connection to. */
    NodeFile selectLocalPart() {
      ClusterMap map = file.getClusterMap();
      List<GroupInfo> groups = new ArrayList<>(hostedGroups);
      ClusterMaps.findGroup(map, Protocol.METADATA_GROUP_ID).ifPresent(groups::add);
      List<NodeInfo> peers =
          Stream.concat(
                  Stream.of(file.getNodeId()),
                  groups.stream().flatMap(group -> ClusterMaps.listHostIds(group).stream()))
              .flatMap(id -> Stream.ofNullable(nodes.get(id)))
              .toList();
      return file.toBuilder()
          .setClusterMap(
              map.toBuilder()
                  .clearVersion()
                  .clearGroups()
                  .addAllGroups(groups)
                  .clearNodes()
                  .addAllNodes(peers))
          .build();
    }
  }

  private final DataDirectory directory;
  private final ClusterIdFile clusterIdFile;
  private final Consumer<Throwable> fatalErrorHandler;
  private final NodeInfo localNode;
  private final List<NodeInfo> seedNodes;
  private final boolean listedAsSeed;
  private final Multiset<Long> pendingLostIds = ConcurrentHashMultiset.create();
  private final long processId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
  private final long processStartMs = Math.floorDiv(System.nanoTime(), 1_000_000);
  private long saveNanos = System.nanoTime();
  private volatile View view;
  private volatile @Nullable Long saveStartNanos;
  private volatile boolean workerEligible = true;
  private volatile boolean stopping;
  private volatile boolean diskSlow;
  private volatile String dialingClusterId = "";
  private volatile Runnable changeListener = () -> {};

  public Membership(DataDirectory directory, ClusterNodeConfig config) throws IOException {
    this.directory = directory;
    this.fatalErrorHandler = config.fatalErrorHandler();
    NodeFile file = directory.loadNodeFile();
    // Nothing in the directory has been written, opened or repaired yet.
    checkFeatureLevel(file);
    this.clusterIdFile =
        new ClusterIdFile(
            config.clusterIdFile(), config.dataDirectory(), file.getClusterMap().getClusterId());
    directory.saveNodeFile(file);
    clusterIdFile.recordClusterId(file.getClusterMap().getClusterId());
    this.view = new View(file);
    this.localNode =
        NodeInfo.newBuilder()
            .setNodeId(file.getNodeId())
            .setAddress(config.address())
            .setIpAddress(resolveHostName(config.address()))
            .setZone(config.zone())
            .build();
    this.listedAsSeed = config.seedAddresses().contains(config.address());
    this.seedNodes =
        config.seedAddresses().stream()
            .distinct()
            .filter(address -> !address.equals(config.address()))
            .map(address -> NodeInfo.newBuilder().setAddress(address).build())
            .toList();
  }

  /** {@code listener} runs after every change, and must not block. */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
    listener.run();
  }

  public long getNodeId() {
    return localNode.getNodeId();
  }

  /** Returns a positive number that identifies this run of the node. */
  public long getProcessId() {
    return processId;
  }

  /** Returns a time on the monotonic clock. */
  public long getProcessStartMs() {
    return processStartMs;
  }

  /** Returns the node as configured, which may differ from its entry in the map. */
  public NodeInfo getLocalNode() {
    return localNode;
  }

  /** Returns the other seed nodes, of which only the address is known. */
  public List<NodeInfo> getSeedNodes() {
    return seedNodes;
  }

  public ClusterMap getMap() {
    return view.file().getClusterMap();
  }

  public boolean isInitialized() {
    return getMap().getVersion() > 0;
  }

  public ClusterMap requireMap() {
    if (!isInitialized()) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          clusterIdFile.getClusterId().isEmpty()
              ? "Node %s is not in a cluster yet; create one with `pinlog cluster init`"
                  .formatted(localNode.getAddress())
              : "Node %s has no data, and %s"
                  .formatted(localNode.getAddress(), findInitializationRefusal()));
    }
    return getMap();
  }

  public Optional<NodeInfo> findNode(long nodeId) {
    return Optional.ofNullable(view.nodes().get(nodeId));
  }

  public List<GroupInfo> getHostedGroups() {
    return view.hostedGroups();
  }

  /**
   * Returns the excluded nodes that the map still lists for a hosted group. Any other excluded node
   * is a voter only in obsolete configurations, whose quorum must not become smaller.
   */
  public Set<Long> getLostPeerIds() {
    return getHostedGroups().stream()
        .flatMap(group -> ClusterMaps.listHostIds(group).stream())
        .filter(this::isExcluded)
        .collect(toUnmodifiableSet());
  }

  /** Returns whether the node was declared lost or removed. */
  public boolean isExcluded(long nodeId) {
    return view.excludedIds().contains(nodeId);
  }

  /**
   * Returns whether the node may no longer replicate. Until every group has replaced an excluded
   * node, it may return, because its declaration may be a mistake that has taken a majority.
   */
  public boolean isBanned(long nodeId) {
    return view.bannedIds().contains(nodeId);
  }

  /**
   * Returns the address at which a peer replicates, even if the map no longer lists it as a node.
   */
  public Optional<String> findPeerAddress(long nodeId) {
    return findNode(nodeId)
        .or(
            () ->
                getMap().getRemovedNodesList().stream()
                    .filter(node -> node.getNodeId() == nodeId && !isBanned(nodeId))
                    .findAny())
        .map(NodeInfo::getAddress);
  }

  /** Rewrites and describes the cluster ID file if it is corrupt or missing. */
  public List<String> repairClusterIdFile() throws IOException {
    return clusterIdFile.repairFile(getMap().getClusterId());
  }

  /** Returns why this node must not be one of a new cluster's first nodes, or "". */
  public String findInitializationRefusal() {
    return isInitialized() ? "" : clusterIdFile.findInitializationRefusal();
  }

  /** Returns whether the node's own {@code --join} list has its address. */
  public boolean isListedAsSeed() {
    return listedAsSeed;
  }

  /** Returns the cluster that has expected another node at this node's address, or "". */
  public String getDialingClusterId() {
    return isInitialized() ? "" : dialingClusterId;
  }

  public void setDialingClusterId(String clusterId) {
    dialingClusterId = clusterId;
  }

  public boolean isDraining() {
    return findNode(getNodeId()).map(NodeInfo::getDraining).orElse(false);
  }

  public boolean isStopping() {
    return stopping;
  }

  /** Returns whether the node file is waiting for the disk, so that no map can be adopted. */
  public boolean isSaveStalled() {
    Long startNanos = saveStartNanos;
    return startNanos != null && System.nanoTime() - startNanos > SAVE_STALL_TIME.toNanos();
  }

  public boolean isWorkerEligible() {
    return workerEligible;
  }

  public boolean canServe() {
    return workerEligible && !diskSlow;
  }

  public boolean isLeadershipEligible() {
    return canServe() && !stopping && !isDraining() && !isExcluded(getNodeId());
  }

  public void setWorkerEligible(boolean eligible) {
    if (workerEligible != eligible) {
      workerEligible = eligible;
      changeListener.run();
    }
  }

  public void setDiskSlow(boolean slow) {
    if (diskSlow != slow) {
      diskSlow = slow;
      changeListener.run();
    }
  }

  public void markStopping() {
    stopping = true;
    changeListener.run();
  }

  public PeerHeartbeat createHeartbeat() {
    return PeerHeartbeat.newBuilder()
        .setMapVersion(getMap().getVersion())
        .setLeadershipEligible(isLeadershipEligible())
        .addAllLostNodeIds(getLostPeerIds())
        .build();
  }

  /** Ignores {@code map} unless it is a later version of this node's cluster, or it has none. */
  public synchronized void adoptMap(ClusterMap map) {
    if (map.getVersion() > getMap().getVersion()
        && clusterIdFile.admitsCluster(map.getClusterId())) {
      View updated = new View(view.file().toBuilder().setClusterMap(map).build());
      List<Integer> hostedIds = updated.hostedGroups().stream().map(GroupInfo::getGroupId).toList();
      if (!hostedIds.containsAll(getHeldGroupIds())) {
        updated = retainHeldGroups(updated, hostedIds::contains);
      }
      if (System.nanoTime() - saveNanos < SAVE_INTERVAL.toNanos()
          && updated.selectLocalPart().equals(view.selectLocalPart())) {
        publishView(updated);
        return;
      }
      saveView(updated);
      LOG.info(
          "Adopted map version {} of cluster {}, with {} nodes",
          map.getVersion(),
          map.getClusterId(),
          map.getNodesCount());
    }
  }

  /**
   * Must precede the deletion of a replica. Makes the current map durable, because an earlier one
   * could bootstrap the replica again, and keeps the deletion from being taken for damage.
   */
  public synchronized void releaseGroup(int groupId) {
    saveView(retainHeldGroups(view, id -> id != groupId));
  }

  public synchronized void adoptDelta(ClusterMapDelta delta) {
    adoptMap(MapDeltas.applyDelta(getMap(), delta));
  }

  /** Records the node as lost unless {@code check} throws. Meanwhile it is listed as pending. */
  public void declareLostNode(long nodeId, Runnable check) {
    pendingLostIds.add(nodeId);
    try {
      check.run();
      recordLostNode(nodeId);
    } finally {
      pendingLostIds.remove(nodeId);
    }
  }

  /** Returns the nodes that were declared lost, and those with a pending declaration. */
  public Set<Long> listDeclaredNodeIds() {
    // In this order, an ID that stops being pending is not missed.
    Set<Long> nodeIds = new HashSet<>(pendingLostIds.elementSet());
    nodeIds.addAll(view.file().getLostNodeIdsList());
    return nodeIds;
  }

  public synchronized void recordLostNode(long nodeId) {
    if (!isExcluded(nodeId)) {
      saveView(new View(view.file().toBuilder().addLostNodeIds(nodeId).build()));
      LOG.warn("Node {} was declared lost", ClusterMaps.describeNode(getMap(), nodeId));
    }
  }

  public Set<Integer> getStartedGroupIds() {
    return Set.copyOf(view.file().getStartedGroupIdsList());
  }

  /** Durably records that these groups have committed an entry. */
  public synchronized void recordStartedGroups(List<Integer> groupIds) {
    saveView(new View(view.file().toBuilder().addAllStartedGroupIds(groupIds).build()));
  }

  public Set<Integer> getHeldGroupIds() {
    return Set.copyOf(view.file().getHeldGroupIdsList());
  }

  /**
   * Durably records the hosted groups for which {@code hasState} holds. A build below feature level
   * 4 would delete a replica without updating that record.
   */
  public synchronized void recordHeldGroups(IntPredicate hasState) {
    List<Integer> groupIds =
        getHostedGroups().stream()
            .map(GroupInfo::getGroupId)
            .filter(id -> !view.file().getHeldGroupIdsList().contains(id) && hasState.test(id))
            .toList();
    if (!groupIds.isEmpty()
        && FeatureLevels.getActiveLevel(getMap()) >= FeatureLevels.FOURTH_LEVEL) {
      saveView(new View(view.file().toBuilder().addAllHeldGroupIds(groupIds).build()));
    }
  }

  public Set<Integer> getDamagedGroupIds() {
    return Set.copyOf(view.file().getDamagedGroupIdsList());
  }

  /** Durably replaces the groups whose replicas may lack entries that they have acknowledged. */
  public synchronized void setDamagedGroups(Set<Integer> groupIds) {
    if (!groupIds.equals(getDamagedGroupIds())) {
      saveView(
          new View(
              view.file().toBuilder()
                  .clearDamagedGroupIds()
                  .addAllDamagedGroupIds(groupIds)
                  .build()));
    }
  }

  private static View retainHeldGroups(View source, IntPredicate condition) {
    List<Integer> groupIds =
        source.file().getHeldGroupIdsList().stream().filter(condition::test).toList();
    return new View(
        source.file().toBuilder().clearHeldGroupIds().addAllHeldGroupIds(groupIds).build());
  }

  /** Returns "" if the host is an IP address, or has none yet. */
  private static String resolveHostName(String address) {
    String host = Addresses.parseAddress(address).getHost();
    try {
      return InetAddresses.isInetAddress(host)
          ? ""
          : InetAddresses.toAddrString(InetAddress.getAllByName(host)[0]);
    } catch (UnknownHostException e) {
      return "";
    }
  }

  private static void checkFeatureLevel(NodeFile file) {
    Optional<String> refusal =
        FeatureLevels.findRefusal(FeatureLevels.CURRENT_BUILD, file.getClusterMap());
    if (refusal.isPresent()) {
      throw new PinlogException(ErrorCode.UNKNOWN_VERSION, refusal.get());
    }
  }

  private void saveView(View updated) {
    saveStartNanos = System.nanoTime();
    try {
      checkFeatureLevel(updated.file());
      directory.saveNodeFile(updated.file());
      // After the map, so that a crash in between leaves an initialization that can be repeated.
      clusterIdFile.recordClusterId(updated.file().getClusterMap().getClusterId());
    } catch (RuntimeException e) {
      if (!stopping) {
        fatalErrorHandler.accept(e);
      }
      throw e;
    } finally {
      saveStartNanos = null;
    }
    saveNanos = System.nanoTime();
    publishView(updated);
  }

  private void publishView(View updated) {
    view = updated;
    changeListener.run();
  }
}
