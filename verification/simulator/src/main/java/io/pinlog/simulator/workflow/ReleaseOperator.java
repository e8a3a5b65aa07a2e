package io.pinlog.simulator.workflow;

import io.pinlog.api.Deployments;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.DeployRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.internal.JobPoller;
import io.pinlog.simulator.kernel.Scheduler;
import java.util.List;

/** A client that deploys, takes over, rolls back, finalizes and migrates at random. */
final class ReleaseOperator {

  private final WorkflowCluster cluster;
  private final WalletModel model;
  private final Scheduler scheduler;
  private final RequestExecutor executor;
  private final String name;
  private int requestCount;

  ReleaseOperator(
      WorkflowCluster cluster, WalletModel model, RequestExecutor executor, String name) {
    this.cluster = cluster;
    this.model = model;
    this.scheduler = cluster.scheduler;
    this.executor = executor;
    this.name = name;
  }

  /** Starts operations during the faults, and ends when the last one has finished. */
  void runOperations() {
    while (model.application.getGeneration() == 0) {
      runRollout(createRequest().setDeploy(createOptions(ReleaseVariant.ORIGINAL)).build());
    }
    // An early end leaves time in which no further rollout can conceal a stuck one.
    int maxRequestCount =
        scheduler.drawElement(List.of(3, 6, Integer.MAX_VALUE, Integer.MAX_VALUE));
    int maxThinkMs = scheduler.drawElement(List.of(300, 3_000));
    while (cluster.isInFaultPhase() && requestCount < maxRequestCount) {
      cluster.sleepFor(scheduler.random.nextLong(maxThinkMs));
      boolean canMigrate =
          Deployments.findAssignment(
                  model.application.getState().getDeployment(), ReleaseVariant.APPLICATION, 2)
              != null;
      if (canMigrate && scheduler.drawBoolean(0.15)) {
        migrateStreams();
      } else {
        runRollout(drawRequest().setDryRun(scheduler.drawBoolean(0.05)).build());
      }
    }
  }

  private RolloutRequest.Builder drawRequest() {
    RolloutRequest.Builder request = createRequest();
    return switch (scheduler.random.nextInt(10)) {
      case 0, 1 -> request.setFinalizeTakeover(Empty.getDefaultInstance());
      case 2, 3, 4 -> request.setRollback(drawRollback());
      case 5 -> request.setDeploy(createOptions(ReleaseVariant.LATE_DIVERGENT));
      default ->
          request.setDeploy(createOptions(scheduler.drawElement(List.of(ReleaseVariant.values()))));
    };
  }

  private RollbackOptions.Builder drawRollback() {
    boolean park = scheduler.drawBoolean(0.3);
    long generation =
        scheduler.drawBoolean(0.7)
            ? 0
            : 1 + scheduler.random.nextLong(model.application.getGeneration());
    return RollbackOptions.newBuilder()
        .setPark(park)
        .setToGeneration(generation)
        .setKeep(generation != 0 && !park);
  }

  private RolloutRequest.Builder createRequest() {
    return RolloutRequest.newBuilder()
        .setApplication(ReleaseVariant.APPLICATION)
        .setRequestId(createRequestId());
  }

  private String createRequestId() {
    return name + "-" + ++requestCount;
  }

  private static DeployOptions.Builder createOptions(ReleaseVariant variant) {
    return DeployOptions.newBuilder()
        .setRelease(variant.releaseId)
        .setTakeover(true)
        .addBinds("all=" + Hashes.formatHex(variant.releaseId));
  }

  /** Sometimes stops polling, after which the cluster must finish the rollout by itself. */
  private void runRollout(RolloutRequest request) {
    Request poll =
        Request.newBuilder()
            .setGroupId(Protocol.METADATA_GROUP_ID)
            .setDeploy(DeployRequest.newBuilder().setRollout(request))
            .build();
    do {
      try {
        Rollout rollout = Futures.await(executor.execute(poll)).getDeploy().getRollout();
        boolean completed = rollout.getPhase() == RolloutPhase.ROLLOUT_COMPLETED;
        if (completed && !request.getDryRun()) {
          model.partitions.forEach(partition -> partition.checkInstalled(rollout.getGeneration()));
        }
        if (completed || rollout.hasFailure()) {
          return;
        }
      } catch (PinlogException e) {
        if (!e.isRetryable()) {
          throw e;
        }
      }
    } while (!cluster.isInFaultPhase() || !scheduler.drawBoolean(0.05));
  }

  private void migrateStreams() {
    JobRequest.Builder job = JobRequest.newBuilder().setJobId(createRequestId());
    job.getMigrationBuilder()
        .setStreamType(ReleaseVariant.APPLICATION)
        .setMinSourceVersion(1)
        .setMaxSourceVersion(1)
        .setTargetVersion(2)
        .addAcceptedFields(FieldChanges.ROOT_PATH);
    JobPoller poller =
        new JobPoller(
            executor, job.build(), Futures.await(new ClusterClient(executor).listPartitions()));
    boolean finished = false;
    while (!finished) {
      try {
        finished = poller.pollPartitions().getFinished();
      } catch (PinlogException e) {
        // A partition may not serve the target version yet, or no longer.
        finished = e.getCode() == ErrorCode.UNKNOWN_VERSION;
        if (!finished && !e.isRetryable()) {
          throw e;
        }
      }
    }
  }
}
