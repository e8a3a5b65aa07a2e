package io.pinlog.worker;

import com.google.common.util.concurrent.Uninterruptibles;
import io.pinlog.api.Deployments;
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
import io.pinlog.worker.extension.WorkerContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays a sample of streams before the worker attaches. Other nodes lead meanwhile, so release
 * downloads, class loading and compilation delay no request. If its node leads a partition anyway,
 * no other worker is available, and this one replays only the first page of its sample.
 */
final class WorkerWarmup {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerWarmup.class);
  static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration LEADING_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int SAMPLE_STREAM_COUNT = 1024;
  private static final int CONCURRENT_STREAM_COUNT = 64;

  private final ClusterClient cluster;
  private final StoreClient store;
  private final WorkerContext context;
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  private volatile boolean leading;

  private WorkerWarmup(RequestExecutor executor, WorkerContext context) {
    this.cluster = new ClusterClient(executor);
    this.store = new StoreClient(executor);
    this.context = context;
  }

  /** Returns a future that completes when the warm-up has ended, failed or timed out. */
  static CompletableFuture<?> startWarmup(RequestExecutor executor, WorkerContext context) {
    WorkerWarmup warmup = new WorkerWarmup(executor, context);
    warmup.startTask(warmup::watchNode);
    return warmup.end.orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns the node's partition replicas that know a leader. */
  static List<ReplicaReport> listPartitions(NodeStatus status) {
    return status.getReplicasList().stream()
        .filter(
            replica ->
                replica.getGroupId() != Protocol.METADATA_GROUP_ID
                    && replica.getLeaderNodeId() != 0)
        .toList();
  }

  /** Returns the latest deployment of each application. */
  static List<Deployment> readDeployments(StoreClient store, int groupId) {
    return Futures.await(store.getPartitionState(groupId)).getApplicationsList().stream()
        .map(application -> application.getDeploymentsList().getLast())
        .toList();
  }

  /** The warm-up ends when its first task does. */
  private void startTask(Runnable task) {
    Thread.startVirtualThread(
        () -> {
          try {
            task.run();
          } catch (RuntimeException e) {
            LOG.debug("The worker attaches without a complete warm-up", e);
          } finally {
            end.complete(true);
          }
        });
  }

  private void watchNode() {
    boolean replaying = false;
    while (!end.isDone()) {
      NodeStatus status = Futures.await(cluster.getNodeStatus());
      List<ReplicaReport> partitions = listPartitions(status);
      if (!replaying && !partitions.isEmpty()) {
        replaying = true;
        startTask(() -> replaySample(partitions.getFirst().getGroupId()));
      }
      boolean hostsNothing = status.getMapVersion() == 0 || (status.getReady() && !replaying);
      if (hostsNothing) {
        return;
      }
      if (partitions.stream().anyMatch(ReplicaReport::getServing)) {
        leading = true;
        end.completeOnTimeout(true, LEADING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
        return;
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  private void replaySample(int groupId) {
    List<Deployment> deployments = readDeployments(store, groupId);
    deployments.forEach(deployment -> context.getRelease(deployment.getCurrentRelease()));
    var filter =
        ListStreamsRequest.newBuilder()
            .addStatuses(StreamStatus.STREAM_OPEN)
            .setMaxStreamCount(CONCURRENT_STREAM_COUNT);
    for (int count = 0;
        count < SAMPLE_STREAM_COUNT && !end.isDone();
        count += CONCURRENT_STREAM_COUNT) {
      ListStreamsResponse page = Futures.await(store.listStreams(groupId, filter.build()));
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        page.getHeadsList().forEach(head -> threads.execute(() -> replayStream(head, deployments)));
      }
      if (leading || page.getCursor().isEmpty()) {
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
          LOG.debug("The warm-up skips stream {}", head.getStreamId(), e);
        }
      }
    }
  }
}
