package io.pinlog.worker;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RetirementOptions;
import io.pinlog.api.v1.RetirementStep;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.worker.deploy.job.PartitionJobs;
import io.pinlog.worker.deploy.plan.DeployPlanner;
import io.pinlog.worker.deploy.plan.Plan;
import io.pinlog.worker.deploy.plan.QueryChecks;
import io.pinlog.worker.deploy.plan.RetirementPlanner;
import io.pinlog.worker.deploy.plan.RollbackPlanner;
import io.pinlog.worker.deploy.plan.RolloutJobs;
import io.pinlog.worker.deploy.plan.RolloutTransitions;
import io.pinlog.worker.deploy.plan.Transition;
import io.pinlog.worker.deploy.plan.Withdrawals;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** Runs the production planners, and their jobs on the worker of one {@link TestPartition}. */
final class TestRollouts implements AutoCloseable {
  private final TestPartition partition;
  private final TestWorker worker;
  private final PartitionJobs jobs;
  private final List<GenerationRecord> generations = new ArrayList<>();
  private volatile ApplicationState state = RolloutTransitions.createInitialState("account");

  TestRollouts(TestPartition partition, TestWorker worker) {
    this.partition = partition;
    this.worker = worker;
    jobs = new PartitionJobs(worker.runtime.getContext(), () -> List.of(state));
    jobs.setLedGroups(Set.of(TestPartition.GROUP_ID));
  }

  Rollout deployRelease(ByteString release, String... acceptedFields) {
    return deployRelease(DeployOptions.newBuilder().setRelease(release), acceptedFields);
  }

  Rollout deployRelease(DeployOptions.Builder options, String... acceptedFields) {
    DeployOptions deploy = options.setTakeover(true).build();
    return runRollout(
        RolloutRequest.newBuilder().setDeploy(deploy).addAllAcceptedFields(List.of(acceptedFields)),
        DeployPlanner.planDeploy(state, deploy, this::getManifest));
  }

  Rollout finalizeTakeover(RolloutRequest.Builder request) {
    return runRollout(
        request.setFinalizeTakeover(Empty.getDefaultInstance()),
        DeployPlanner.planFinalization(state));
  }

  Rollout finalizeTakeover() {
    return finalizeTakeover(RolloutRequest.newBuilder());
  }

  /** Generation 0 undoes the last deploy. */
  Rollout rollBack(long generation) {
    RollbackOptions options =
        RollbackOptions.newBuilder().setToGeneration(generation).setKeep(generation != 0).build();
    Plan plan = RollbackPlanner.planRollback(state, options, generations, this::getManifest);
    RolloutRequest.Builder request = RolloutRequest.newBuilder().setRollback(options);
    return runRollout(
        request,
        isAtFifthLevel()
            ? Withdrawals.recordWithdrawals(state, request.build(), () -> generations, plan)
            : plan);
  }

  /** Runs the first step of the retirement of a release that serves no version. */
  Rollout retireRelease(ByteString release) {
    RetirementOptions options =
        RetirementOptions.newBuilder()
            .setRelease(release)
            .setStep(RetirementStep.RETIREMENT_FENCE)
            .build();
    return runRollout(
        RolloutRequest.newBuilder().setRetirement(options),
        RetirementPlanner.planRetirement(state, options, generations, (_, _) -> Optional.empty()));
  }

  long getGeneration() {
    return state.getDeployment().getGeneration();
  }

  JobProgress runJob(JobRequest job) {
    WorkerTestBase.waitUntil(() -> RolloutJobs.isDecided(job, pollJob(job)));
    return pollJob(job);
  }

  private JobProgress pollJob(JobRequest job) {
    partition.sendAssignment();
    return jobs.pollJob(TestPartition.GROUP_ID, Slots.ALL, job);
  }

  /** The condition under which {@code RolloutStarter} extends a plan. */
  private boolean isAtFifthLevel() {
    return partition.featureLevel >= FeatureLevels.FIFTH_LEVEL;
  }

  private Rollout runRollout(RolloutRequest.Builder request, Plan plan) {
    request.setApplication("account").setRequestId(UUID.randomUUID().toString());
    Transition transition =
        RolloutTransitions.startRollout(
            state,
            request.build(),
            isAtFifthLevel() ? QueryChecks.enableGenerationOrder(plan) : plan,
            0);
    while (true) {
      state = transition.state();
      if (transition.generation() != null) {
        generations.add(transition.generation());
      }
      if (!state.hasRollout()) {
        return transition.finishedRollouts().getLast();
      }
      transition =
          RolloutTransitions.completeJob(
              state, runJob(RolloutJobs.findNextJob(state).orElseThrow()), 0);
    }
  }

  /** Every JAR counts as other code. */
  private ReleaseManifest getManifest(ByteString release) {
    ReleaseManifest.Builder manifest =
        worker.runtime.getContext().getRelease(release).getManifest().toBuilder()
            .setApplication("account");
    manifest.getLogicBuilderList().forEach(logic -> logic.setFingerprint(release));
    return manifest.build();
  }

  @Override
  public void close() {
    jobs.setLedGroups(Set.of());
  }
}
