package io.pinlog.worker.deploy;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.DeployRequest;
import io.pinlog.api.v1.DeployResponse;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.worker.deploy.job.PartitionJobs;
import io.pinlog.worker.deploy.job.StreamScan;
import io.pinlog.worker.deploy.job.Waits;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.extension.WorkerExtension;
import io.pinlog.worker.replay.ReplayMismatches;
import io.pinlog.worker.stream.ShadowMismatch;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers deploy requests, and asks the coordinator to revert a takeover after a mismatch. */
public final class DeployExtension implements WorkerExtension {
  private static final Logger LOG = LoggerFactory.getLogger(DeployExtension.class);

  private final WorkerEnvironment environment;
  private final RequestExecutor executor;
  private final ApplicationRepository repository;
  private final ReplayMismatches mismatches;
  private final ManifestCatalog catalog;
  private final PartitionJobs jobs;
  private final Map<String, Long> reportedGenerations = new HashMap<>();
  private final Set<RolloutRequest> reportedStops = new HashSet<>();
  private final ExecutorService reporters = Executors.newVirtualThreadPerTaskExecutor();
  private @Nullable RolloutCoordinator coordinator;

  public DeployExtension(WorkerContext context) {
    environment = context.getEnvironment();
    executor = context.getExecutor();
    mismatches = new ReplayMismatches(context.getExecutor(), context.getEnvironment());
    repository = new ApplicationRepository(executor);
    catalog = new ManifestCatalog(repository, context::getRelease);
    jobs = new PartitionJobs(context, repository::listStates);
  }

  @Override
  public Request.OperationCase getOperationCase() {
    return Request.OperationCase.DEPLOY;
  }

  @Override
  public Response handleRequest(Request envelope) {
    DeployRequest request = envelope.getDeploy();
    DeployResponse.Builder response = DeployResponse.newBuilder();
    switch (request.getOperationCase()) {
      case JOB ->
          response.setJob(
              jobs.pollJob(envelope.getGroupId(), envelope.getPartitionSlots(), request.getJob()));
      case ROLLOUT -> response.setRollout(getCoordinator().pollRollout(request.getRollout()));
      case INSPECT_RELEASE ->
          response.setManifest(catalog.getManifest(request.getInspectRelease()));
      case LIST_APPLICATIONS ->
          response
              .getApplicationsBuilder()
              .addAllApplications(
                  mismatches.addMismatches(
                      repository.listStates().stream()
                          .map(getCoordinator()::addProgress)
                          .toList()));
      case LIST_GENERATIONS -> {
        StreamIds.validateName("application", request.getListGenerations());
        response
            .getGenerationsBuilder()
            .addAllFailedRollouts(repository.listFailedRollouts(request.getListGenerations()))
            .addAllGenerations(repository.listGenerations(request.getListGenerations()));
      }
      case OPERATION_NOT_SET ->
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT, "The deploy request has no known operation");
    }
    return Response.newBuilder().setDeploy(response).build();
  }

  @Override
  public synchronized void onAssignmentChanged(Assignment assignment) {
    Set<Integer> groupIds =
        assignment.getGroupsList().stream().map(LedGroup::getGroupId).collect(Collectors.toSet());
    jobs.setLedGroups(groupIds);
    boolean leadsMetadata = groupIds.contains(Protocol.METADATA_GROUP_ID);
    if (leadsMetadata && coordinator == null) {
      coordinator = new RolloutCoordinator(environment, executor, repository, catalog);
    } else if (!leadsMetadata && coordinator != null) {
      coordinator.close();
      coordinator = null;
    }
  }

  @Override
  public synchronized void onShadowMismatch(ShadowMismatch mismatch) {
    if (!reporters.isShutdown()
        && mismatch.generation() > reportedGenerations.getOrDefault(mismatch.application(), 0L)) {
      reportedGenerations.put(mismatch.application(), mismatch.generation());
      reporters.execute(() -> requestReversal(mismatch));
    }
  }

  @Override
  public synchronized void onPreviousReleaseFailed(Deployment deployment, ByteString release) {
    // Every worker derives the same request ID.
    RolloutRequest request =
        RolloutRequest.newBuilder()
            .setApplication(deployment.getApplication())
            .setRequestId(
                "stop-previous-%d-%.12s"
                    .formatted(deployment.getGeneration(), Hashes.formatHex(release)))
            .setStopPreviousRelease(release)
            .build();
    if (!reporters.isShutdown() && reportedStops.add(request)) {
      reporters.execute(() -> sendReport(request));
    }
  }

  @Override
  public synchronized void close() {
    onAssignmentChanged(Assignment.getDefaultInstance());
    jobs.close();
    reporters.shutdownNow();
  }

  private synchronized RolloutCoordinator getCoordinator() {
    if (coordinator == null) {
      throw new PinlogException(ErrorCode.NOT_LEADER, "This node does not lead the metadata group");
    }
    return coordinator;
  }

  private void requestReversal(ShadowMismatch mismatch) {
    LOG.warn(
        "Reverting the takeover of application {}: {}",
        mismatch.application(),
        mismatch.description());
    // Every worker derives the same request ID, so a generation is reverted once.
    RolloutRequest.Builder request =
        RolloutRequest.newBuilder()
            .setApplication(mismatch.application())
            .setRequestId("shadow-mismatch-" + mismatch.generation());
    request
        .getShadowMismatchBuilder()
        .setGeneration(mismatch.generation())
        .setStreamId(mismatch.streamId())
        .setDescription(StreamScan.truncateMessage(mismatch.description()));
    sendReport(request.build());
  }

  private void sendReport(RolloutRequest rollout) {
    Request.Builder request = Request.newBuilder().setGroupId(Protocol.METADATA_GROUP_ID);
    request.getDeployBuilder().setRollout(rollout);
    try {
      Waits.retryOperation(environment, () -> await(executor.execute(request.build())));
    } catch (PinlogException e) {
      LOG.warn(
          "Cannot start the rollout {} of application {}: {}",
          rollout.getRequestId(),
          rollout.getApplication(),
          e.getMessage());
    }
  }
}
