package io.pinlog.server.cluster;

import com.google.protobuf.ByteString;
import io.netty.channel.ChannelPipeline;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterRequest;
import io.pinlog.api.v1.ClusterTime;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.server.group.LocalGroup;
import io.pinlog.server.leadership.WarmUp;
import io.pinlog.server.leadership.WorkerMonitor;
import io.pinlog.server.membership.ClusterNodeConfig;
import io.pinlog.server.scrub.ScrubTarget;
import io.pinlog.server.threads.NodeLoop;
import io.pinlog.storage.runs.StoreStatistics;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's replicas and its cluster membership. Thread-safe; only {@link #open}, {@link
 * #openSilent}, {@link #handOffLeadership} and {@link #close} block.
 */
public interface ClusterNode extends AutoCloseable {
  /** Locks and recovers the data directory, and starts the replicas. The caller owns the port. */
  static ClusterNode open(ClusterNodeConfig config) throws IOException {
    ClusterNode node = openSilent(config);
    node.startReplication();
    return node;
  }

  /**
   * Like {@link #open}, but no replica sends a message until {@link #startReplication}. The first
   * one uses up its restart token, which a start that fails must leave to the next.
   */
  static ClusterNode openSilent(ClusterNodeConfig config) throws IOException {
    return NodeRuntime.open(config);
  }

  void startReplication();

  long getNodeId();

  NodeLoop getLoop();

  ClusterTime readClusterTime();

  /**
   * Appends the peer protocol's handlers to an accepted, active connection. They must receive every
   * byte, including the leading {@code PLOG}.
   */
  void initializePeerPipeline(ChannelPipeline pipeline);

  @Nullable LocalGroup findGroup(int groupId);

  @Nullable LocalGroup findGroupBySlot(int slot);

  /** The future never fails: an error is a failure response. */
  CompletableFuture<Response> handleRequest(ClusterRequest request);

  /** Like {@link #handleRequest}, for a {@code backup_request}. */
  CompletableFuture<Response> handleBackupRequest(Request request);

  /** Returns the groups, including the metadata group, in which this node is a serving leader. */
  List<LedGroup> getLedGroups();

  /** Returns the location that the node's replicas follow, if the cluster is a standby. */
  Optional<String> findStandbyUrl();

  /** Returns the catalogs of the led partitions that await an activation, by group ID. */
  Map<Integer, StoredCatalog> getPreparedCatalogs();

  /**
   * Returns whether this node leads the metadata group, and a restore has deferred a revocation.
   */
  boolean hasDeferredRevocation();

  /** Returns the configuration index of every local replica, by group ID. */
  Map<Integer, Long> getConfigurationIndexes();

  /**
   * Calls {@code listener} with the led groups, now and after each change, one call at a time. A
   * change of a configuration index is reported before the response of the command that caused it.
   * The listener must not block.
   */
  void addLedGroupsListener(Consumer<List<LedGroup>> listener);

  /** An ineligible node transfers its leaderships to eligible peers. Initially eligible. */
  void setLeadershipEligible(boolean eligible);

  void setWorkerMonitor(WorkerMonitor worker);

  /**
   * Makes the node avoid leadership, and report that it is not ready, until {@code warmUp} has run
   * or is unnecessary. Cancels an earlier one.
   */
  void requireWarmUp(WarmUp warmUp);

  /**
   * Returns whether the node is warm, and every assigned replica is a recovered voter with a
   * leader.
   */
  boolean isReady();

  /** Returns the state of each replica and, if the node is not ready, the reason. */
  NodeStatus getNodeStatus();

  StoreStatistics getStoreStatistics();

  /** Returns the cached map with the leaders of local groups; version 0 before initialization. */
  ClusterMap getClusterMap();

  /** Includes {@code target} in every scrub of this node. */
  void addScrubTarget(ScrubTarget target);

  /** Returns the groups that the map places on this node, even if their replica is not open. */
  Set<Integer> getHostedGroupIds();

  void setReleaseMonitor(ReleaseMonitor releases);

  /** Returns the releases that the local replicas reference. */
  Set<ByteString> getReferencedReleases();

  /**
   * Starts a graceful shutdown: reports the node as not ready, and waits 16 s at most for peers to
   * take over its leaderships. Then closes the replicas that obtain a restart token. Call it while
   * the port is still open.
   */
  void handOffLeadership();

  @Override
  void close();
}
