package io.pinlog.worker;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.internal.JobPoller;
import io.pinlog.worker.environment.RuntimeIdentity;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.replay.ReplayMismatches;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a worker may take ownership. If the current owners run another Pinlog build or
 * JDK, it replays a sample of each logic version in its node's partitions, and is refused if it
 * fails on a history that the owner replays. After a restart of all nodes there is no owner, and
 * the state samples in the history tell whether another runtime wrote it.
 */
final class RuntimeCheck {
  /** Ends the owner names of this build and JDK. */
  static final String OWNER_SUFFIX = "/runtime-" + RuntimeIdentity.HEX_ID;

  /** The system property that admits the runtime whose ID it has, without a check. */
  private static final String OVERRIDE_PROPERTY = "pinlog.acceptRuntime";

  private static final Logger LOG = LoggerFactory.getLogger(RuntimeCheck.class);
  private static final Duration DETECTION_TIMEOUT = Duration.ofSeconds(5);

  /**
   * The worker starts before its node listens, which must not pass for a cluster without owners.
   */
  private static final Duration NODE_START_TIMEOUT = Duration.ofSeconds(60);

  /** Below the time after which the node replaces a worker that has not attached. */
  private static final Duration SAMPLING_TIMEOUT = Duration.ofSeconds(80);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);
  private static final int FALLBACK_PARTITION_COUNT = 8;
  private static final int STREAMS_PER_VERSION = 4;
  private static final int MAX_RECORDS_PER_STREAM = 50_000;

  private record Version(String streamType, int logicVersion) {}

  private final PinlogClient client;
  private final WorkerContext context;
  private final StoreClient store;
  private final long startNanos;
  private final Map<Version, Integer> sampleCounts = new HashMap<>();

  RuntimeCheck(PinlogClient client, WorkerContext context) {
    this.client = client;
    this.context = context;
    store = new StoreClient(client);
    startNanos = context.getEnvironment().getNanoTime();
  }

  /** Blocks until it has decided. */
  boolean admitsWorker() {
    if (RuntimeIdentity.HEX_ID.equals(System.getProperty(OVERRIDE_PROPERTY))) {
      return true;
    }
    List<GroupInfo> partitions;
    try {
      partitions = selectPartitions();
      if (!hasOtherRuntime(partitions)) {
        return true;
      }
    } catch (PinlogException e) {
      LOG.debug("The runtime of the current owners is unknown", e);
      return true;
    }
    for (GroupInfo partition : partitions) {
      try {
        if (hasTimeLeft() && !samplePartition(partition)) {
          return false;
        }
      } catch (PinlogException e) {
        LOG.warn("Cannot sample partition {}: {}", partition.getGroupId(), e.getMessage());
      }
    }
    LOG.info(
        "This build and JDK replayed a sample of {} logic versions{}",
        sampleCounts.size(),
        hasTimeLeft() ? "" : " before the timeout");
    return true;
  }

  /**
   * Returns the partitions that this worker can come to own, so that the cost does not grow with
   * the cluster. A node that has no replicas yet uses a few others, chosen by its ID.
   */
  private List<GroupInfo> selectPartitions() {
    ClusterClient cluster = new ClusterClient(client.withTimeout(NODE_START_TIMEOUT));
    NodeStatus node = await(cluster.getNodeStatus());
    long nodeId = node.getNode().getNodeId();
    List<GroupInfo> partitions =
        await(new ClusterClient(client.withTimeout(DETECTION_TIMEOUT)).listPartitions());
    List<GroupInfo> hosted =
        partitions.stream()
            .filter(group -> group.getReplicaNodeIdsList().contains(nodeId))
            .toList();
    if (!hosted.isEmpty() || partitions.isEmpty()) {
      return hosted;
    }
    List<List<GroupInfo>> samples = Lists.partition(partitions, FALLBACK_PARTITION_COUNT);
    return samples.get(Math.floorMod(nodeId, samples.size()));
  }

  /** After a restart of all nodes, the first must wait for a quorum to learn anything. */
  private boolean hasOtherRuntime(List<GroupInfo> partitions) {
    Set<Integer> answeredIds = new HashSet<>();
    do {
      if (findsOtherRuntime(partitions, answeredIds)) {
        return true;
      }
    } while (answeredIds.isEmpty()
        && !partitions.isEmpty()
        && !isRestoring()
        && pauseWithin(NODE_START_TIMEOUT));
    return false;
  }

  /** A partition answers no query until its restore has ended, and has no owner then. */
  private boolean isRestoring() {
    return await(new ClusterClient(client).getNodeStatus()).getReplicasList().stream()
        .anyMatch(ReplicaReport::getRestoring);
  }

  /** Returns false if the check has already run for {@code timeout}, or is interrupted. */
  private boolean pauseWithin(Duration timeout) {
    try {
      context.getEnvironment().sleepFor(RETRY_INTERVAL);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
    return context.getEnvironment().getNanoTime() - startNanos < timeout.toNanos();
  }

  /**
   * Adds the partitions that answer to {@code answeredIds}. After a power failure, one that this
   * node already leads must not wait for the elections of the others.
   */
  private boolean findsOtherRuntime(List<GroupInfo> partitions, Set<Integer> answeredIds) {
    StoreClient detector = new StoreClient(client.withTimeout(DETECTION_TIMEOUT));
    Map<Integer, CompletableFuture<Boolean>> pendingResults = new HashMap<>();
    for (GroupInfo partition : partitions) {
      pendingResults.put(
          partition.getGroupId(),
          detector
              .getPartitionState(partition.getGroupId())
              .thenApply(RuntimeCheck::hasOwnerOnOtherRuntime));
    }

    while (!pendingResults.isEmpty() && !leadsAnyPartition(answeredIds)) {
      await(
          CompletableFuture.anyOf(pendingResults.values().toArray(CompletableFuture<?>[]::new))
              .handle((_, _) -> true));
      for (var result : Map.copyOf(pendingResults).entrySet()) {
        if (result.getValue().isDone()) {
          pendingResults.remove(result.getKey());
          if (!result.getValue().isCompletedExceptionally()) {
            if (result.getValue().resultNow()) {
              return true;
            }
            answeredIds.add(result.getKey());
          }
        }
      }
    }
    return false;
  }

  private boolean leadsAnyPartition(Set<Integer> groupIds) {
    return !groupIds.isEmpty()
        && await(new ClusterClient(client).getNodeStatus()).getReplicasList().stream()
            .anyMatch(replica -> replica.getServing() && groupIds.contains(replica.getGroupId()));
  }

  private static boolean hasOwnerOnOtherRuntime(PartitionState state) {
    return state.getApplicationsList().stream()
        .flatMap(application -> application.getRangesList().stream())
        .map(range -> range.getOwnership().getOwner())
        .anyMatch(owner -> !owner.isEmpty() && !owner.endsWith(OWNER_SUFFIX));
  }

  private boolean samplePartition(GroupInfo partition) {
    int groupId = partition.getGroupId();
    PartitionState state = await(store.getPartitionState(groupId));
    ListStreamsRequest.Builder request =
        ListStreamsRequest.newBuilder().addStatuses(StreamStatus.STREAM_OPEN);
    do {
      request.clearLogicVersions();
      for (VersionCount count : state.getVersionCountsList()) {
        if (count.getOpenCount() > 0
            && needsSample(new Version(count.getStreamType(), count.getLogicVersion()))) {
          request.addLogicVersions(count.getLogicVersion());
        }
      }
      if (request.getLogicVersionsCount() == 0) {
        break;
      }
      ListStreamsResponse page = await(store.listStreams(groupId, request.build()));
      if (!page.getHeadsList().stream().allMatch(head -> sampleStream(partition, state, head))) {
        return false;
      }
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty() && hasTimeLeft());
    return true;
  }

  /** Returns false if the stream's owner replays it and this worker does not. */
  private boolean sampleStream(GroupInfo partition, PartitionState state, StreamHead head) {
    String streamId = head.getStreamId();
    Version version = new Version(StreamIds.getType(streamId), head.getPin().getLogicVersion());
    if (head.hasParking()
        || head.getNextPosition() > MAX_RECORDS_PER_STREAM
        || !needsSample(version)
        || !hasTimeLeft()) {
      return true;
    }
    VersionAssignment assignment =
        state.getApplicationsList().stream()
            .flatMap(
                application ->
                    Stream.ofNullable(
                        Deployments.findAssignment(
                            application.getDeploymentsList().getLast(),
                            version.streamType(),
                            version.logicVersion())))
            .findAny()
            .orElse(VersionAssignment.getDefaultInstance());
    ByteString release = assignment.getRelease();
    if (release.isEmpty()) {
      return true;
    }
    sampleCounts.merge(version, 1, Integer::sum);
    try {
      verifySegment(head, release);
      return true;
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      // The owner, too, replays a diverged stream only on a withdrawn release.
      if (assignment.getWithdrawnReleasesList().stream()
          .anyMatch(withdrawn -> canReplay(head, withdrawn))) {
        return true;
      }
      if (!isCausedByRuntime(partition, head, release)) {
        return true;
      }
      LOG.error(
          "This worker takes no ownership, because its build or JDK fails on a history of another one. Return to that, or add -D{}={} to PINLOG_WORKER_JAVA_OPTIONS to let such streams park: {}",
          OVERRIDE_PROPERTY,
          RuntimeIdentity.HEX_ID,
          e.getMessage());
      return false;
    }
  }

  /** Logic that no runtime can replay must not keep the workers from starting. */
  private boolean isCausedByRuntime(GroupInfo partition, StreamHead head, ByteString release) {
    String streamId = head.getStreamId();
    try {
      JobRequest.Builder job =
          JobRequest.newBuilder().setJobId(context.getEnvironment().createUniqueId().toString());
      job.getReplayBuilder().setStreamId(streamId);
      JobPoller owner =
          new JobPoller(client.withTimeout(DETECTION_TIMEOUT), job.build(), List.of(partition));
      JobProgress progress;
      do {
        progress = owner.pollPartitions();
      } while (!progress.getFinished());
      return progress.getFailureCount() == 0;
    } catch (PinlogException e) {
      LOG.debug("Stream {} has no owner to compare with", streamId, e);
    }
    Set<Integer> runtimeIds =
        store
            .scanRecords(streamId, head.getPinPosition())
            .filter(record -> record.hasStateSample() && record.getRelease().equals(release))
            .map(record -> record.getStateSample().getRuntimeId())
            .collect(Collectors.toSet());
    return !runtimeIds.isEmpty()
        && !runtimeIds.contains(RuntimeIdentity.ID)
        && !new ReplayMismatches(client, context.getEnvironment())
            .hasMismatch(StreamIds.getType(streamId), head.getPin().getLogicVersion(), release);
  }

  private boolean canReplay(StreamHead head, ByteString release) {
    try {
      verifySegment(head, release);
      return true;
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      return false;
    }
  }

  private void verifySegment(StreamHead head, ByteString release) {
    context.verifyStream(
        head.getStreamId(), pin -> pin.equals(head.getPin()) ? release : ByteString.EMPTY);
  }

  private boolean needsSample(Version version) {
    return sampleCounts.getOrDefault(version, 0) < STREAMS_PER_VERSION;
  }

  private boolean hasTimeLeft() {
    return context.getEnvironment().getNanoTime() - startNanos < SAMPLING_TIMEOUT.toNanos();
  }
}
