package io.pinlog.worker;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.extension.WorkerContext;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads each newly deployed release once, so that a failover does not wait for it. While the node
 * leads no partition, no signal runs the release's code, so it also replays a sample of streams.
 */
final class ReleasePreloader {
  private static final Logger LOG = LoggerFactory.getLogger(ReleasePreloader.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(100);
  private static final int SAMPLE_PAGE_COUNT = 16;
  private static final int PAGE_STREAM_COUNT = 64;

  private final RequestExecutor executor;
  private final WorkerContext context;
  private final Set<ByteString> attemptedReleases = new HashSet<>();

  private ReleasePreloader(RequestExecutor executor, WorkerContext context) {
    this.executor = executor;
    this.context = context;
  }

  /** Returns a loop that has not started. */
  static BackgroundLoop createLoop(RequestExecutor executor, WorkerContext context) {
    ReleasePreloader preloader = new ReleasePreloader(executor, context);
    return new BackgroundLoop(
        context.getEnvironment(),
        "release-preloader",
        POLL_INTERVAL,
        () -> {
          try {
            return preloader.loadNewReleases();
          } catch (PinlogException e) {
            LOG.debug("Cannot preload the deployed releases", e);
            return POLL_INTERVAL;
          }
        });
  }

  /** Returns the delay until the next call. */
  private Duration loadNewReleases() {
    NodeStatus node = fetchNodeStatus();
    List<ReplicaReport> partitions = listPartitions(node);
    if (partitions.isEmpty()) {
      // After a power failure, requests arrive as soon as a partition has a leader.
      return node.getReady() || node.getMapVersion() == 0 ? POLL_INTERVAL : START_POLL_INTERVAL;
    }
    int groupId = partitions.getFirst().getGroupId();
    List<Deployment> deployments =
        Futures.await(new StoreClient(executor).getPartitionState(groupId))
            .getApplicationsList()
            .stream()
            .map(application -> application.getDeploymentsList().getLast())
            .toList();
    List<ByteString> releases = deployments.stream().map(Deployment::getCurrentRelease).toList();
    attemptedReleases.retainAll(releases);
    boolean hasLoadedRelease = false;
    for (ByteString release : releases) {
      if (attemptedReleases.add(release)) {
        context.getRelease(release);
        hasLoadedRelease = true;
      }
    }
    if (hasLoadedRelease) {
      replaySample(groupId, deployments);
    }
    return POLL_INTERVAL;
  }

  private NodeStatus fetchNodeStatus() {
    return Futures.await(new ClusterClient(executor).getNodeStatus());
  }

  /** Returns the node's partition replicas that know a leader. */
  private static List<ReplicaReport> listPartitions(NodeStatus status) {
    return status.getReplicasList().stream()
        .filter(
            replica ->
                replica.getGroupId() != Protocol.METADATA_GROUP_ID
                    && replica.getLeaderNodeId() != 0)
        .toList();
  }

  private void replaySample(int groupId, List<Deployment> deployments) {
    var filter =
        ListStreamsRequest.newBuilder()
            .addStatuses(StreamStatus.STREAM_OPEN)
            .setMaxStreamCount(PAGE_STREAM_COUNT);
    for (int pageCount = 0; pageCount < SAMPLE_PAGE_COUNT; pageCount++) {
      if (listPartitions(fetchNodeStatus()).stream().anyMatch(ReplicaReport::getServing)) {
        return;
      }
      ListStreamsResponse page =
          Futures.await(new StoreClient(executor).listStreams(groupId, filter.build()));
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        page.getHeadsList().forEach(head -> threads.execute(() -> replayStream(head, deployments)));
      }
      if (page.getCursor().isEmpty()) {
        return;
      }
      filter.setCursor(page.getCursor());
    }
  }

  private void replayStream(StreamHead head, List<Deployment> deployments) {
    int version = head.getPin().getLogicVersion();
    for (Deployment deployment : deployments) {
      VersionAssignment assignment =
          Deployments.findAssignment(deployment, StreamIds.getType(head.getStreamId()), version);
      if (assignment != null && !head.hasParking()) {
        try {
          context.prepareStream(head.getStreamId(), version, assignment.getRelease());
          if (!assignment.getShadowRelease().isEmpty()) {
            context.getRelease(assignment.getShadowRelease());
          }
        } catch (RuntimeException e) {
          LOG.debug("The sample skips stream {}", head.getStreamId(), e);
        }
      }
    }
  }
}
