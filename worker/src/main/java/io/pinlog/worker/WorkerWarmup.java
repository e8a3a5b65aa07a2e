package io.pinlog.worker;

import io.pinlog.api.Deployments;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.extension.WorkerContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays a few streams before the worker attaches. Its node leads nothing until then, so class
 * loading and the first release download delay no request.
 */
final class WorkerWarmup {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerWarmup.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration QUERY_TIMEOUT = Duration.ofMillis(500);
  private static final int SAMPLE_STREAM_COUNT = 16;

  private WorkerWarmup() {}

  /** Returns a future that completes when the warm-up has ended, failed or timed out. */
  static CompletableFuture<?> startWarmup(PinlogClient client, WorkerContext context) {
    return CompletableFuture.runAsync(
            () -> replaySample(client, context), Thread::startVirtualThread)
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private static void replaySample(PinlogClient client, WorkerContext context) {
    RequestExecutor executor = client.withTimeout(QUERY_TIMEOUT);
    StoreClient store = new StoreClient(executor);
    try {
      List<GroupInfo> partitions = Futures.await(new ClusterClient(executor).listPartitions());
      int groupId = partitions.getFirst().getGroupId();
      List<ApplicationOwnership> applications =
          Futures.await(store.getPartitionState(groupId)).getApplicationsList();
      var filter =
          ListStreamsRequest.newBuilder()
              .addStatuses(StreamStatus.STREAM_OPEN)
              .setMaxStreamCount(SAMPLE_STREAM_COUNT);
      List<StreamHead> heads =
          Futures.await(store.listStreams(groupId, filter.build())).getHeadsList();
      for (ApplicationOwnership application : applications) {
        Deployment deployment = application.getDeploymentsList().getLast();
        context.getRelease(deployment.getCurrentRelease());
        for (StreamHead head : heads) {
          int version = head.getPin().getLogicVersion();
          VersionAssignment assignment =
              Deployments.findAssignment(
                  deployment, StreamIds.getType(head.getStreamId()), version);
          if (assignment != null && !head.hasParking()) {
            context.prepareStream(head.getStreamId(), version, assignment.getRelease());
          }
        }
      }
    } catch (RuntimeException e) {
      LOG.debug("The worker attaches without a warm-up", e);
    }
  }
}
