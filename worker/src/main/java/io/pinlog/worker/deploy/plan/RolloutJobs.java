package io.pinlog.worker.deploy.plan;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.HandoffJob;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionChangeKind;
import io.pinlog.api.v1.VersionRelease;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Derives from an application's state the job that every partition runs next. Equal states give
 * equal job IDs, so a new coordinator attaches to the jobs that its predecessor started.
 */
public final class RolloutJobs {
  private RolloutJobs() {}

  public static Optional<JobRequest> findNextJob(ApplicationState state) {
    Deployment deployment = state.getDeployment();
    Rollout rollout = state.getRollout();
    // The handoff comes first: verification relies on the previous release being fenced.
    if (isHandoffPending(state)) {
      HandoffJob.Builder handoff = HandoffJob.newBuilder().setDeployment(deployment);
      if (!RolloutTransitions.isUncommitted(state)) {
        handoff
            .addAllStandbyTargets(listPreparedTargets(rollout))
            .addAllRestoredTargets(listTargets(rollout, VersionChangeKind.VERSION_RESTORED))
            .setPark(!listTargets(rollout, VersionChangeKind.VERSION_SUSPENDED).isEmpty());
      }
      return Optional.of(
          JobRequest.newBuilder()
              .setJobId(deployment.getApplication() + "/handoff/" + deployment.getGeneration())
              .setHandoff(handoff)
              .build());
    }
    if (!state.hasRollout()) {
      return Optional.empty();
    }
    return Optional.of(
        JobRequest.newBuilder()
            .setJobId(
                deployment.getApplication()
                    + "/"
                    + rollout.getPhase()
                    + "/"
                    + rollout.getRequest().getRequestId())
            .setReplay(
                QueryChecks.addBaselines(createReplayJob(rollout), state)
                    .addAllPreviousTargets(listPreviousTargets(state)))
            .build());
  }

  /** Returns whether {@code progress} decides the outcome of {@code job}. */
  public static boolean isDecided(JobRequest job, JobProgress progress) {
    return progress.getFinished()
        || (job.getReplay().getStopOnMismatch() && progress.getFailureCount() > 0);
  }

  static boolean isHandoffPending(ApplicationState state) {
    return state.getInstalledGeneration() < state.getDeployment().getGeneration()
        || state.getRollout().getPhase() == RolloutPhase.ROLLOUT_HANDING_OFF;
  }

  static ReplayJob createReplayJob(Rollout rollout) {
    ReplayJob.Builder job = ReplayJob.newBuilder().setStopOnMismatch(true);
    if (rollout.getPhase() == RolloutPhase.ROLLOUT_VERIFYING) {
      // A rollout never both finalizes and defers.
      List<VersionRelease> deferred =
          listTargets(rollout, VersionChangeKind.VERSION_FINALIZATION_DEFERRED);
      return job.addAllTargets(listTargets(rollout, VersionChangeKind.VERSION_FINALIZED))
          .addAllTargets(deferred)
          .setOpenOnly(!deferred.isEmpty())
          .setFromSnapshots(true)
          .setRetiredRelease(rollout.getRequest().getRetirement().getRelease())
          .build();
    }
    // The streams of a suspended version are all parked, and are about to resume.
    return job.addAllTargets(listPreparedTargets(rollout))
        .setWriteSnapshots(true)
        .setMinDurationMs(rollout.getRequest().getDeploy().getMinPreparationMs())
        .setReportOnly(restoresVersions(rollout))
        .setRunningOnly(listTargets(rollout, VersionChangeKind.VERSION_RESUMED).isEmpty())
        .build();
  }

  static List<VersionRelease> listTargets(Rollout rollout, VersionChangeKind kind) {
    return rollout.getChangesList().stream()
        .filter(change -> change.getKind() == kind)
        .map(
            change ->
                VersionRelease.newBuilder()
                    .setStreamType(change.getStreamType())
                    .setLogicVersion(change.getLogicVersion())
                    .setRelease(change.getRelease())
                    .build())
        .toList();
  }

  /** A rollout never both restores and takes over versions. */
  static boolean restoresVersions(Rollout rollout) {
    return !listTargets(rollout, VersionChangeKind.VERSION_RESTORED).isEmpty();
  }

  /** Returns the versions that {@code rollout} replays on other releases before its handoff. */
  public static List<VersionRelease> listPreparedTargets(Rollout rollout) {
    if (restoresVersions(rollout)) {
      return rollout.getFencesFirst()
          ? List.of()
          : listTargets(rollout, VersionChangeKind.VERSION_RESTORED);
    }
    return rollout.getRequest().getDeploy().getSkipPreparation()
        ? List.of()
        : listTargets(rollout, VersionChangeKind.VERSION_TAKEN_OVER);
  }

  private static List<VersionRelease> listPreviousTargets(ApplicationState state) {
    Rollout rollout = state.getRollout();
    RolloutRequest request = rollout.getRequest();
    if (!(request.getSkipUnreplayable() || request.hasRetirement())
        || rollout.getPhase() != RolloutPhase.ROLLOUT_VERIFYING) {
      return List.of();
    }
    List<VersionRelease> previousTargets = new ArrayList<>();
    for (VersionRelease target : listTargets(rollout, VersionChangeKind.VERSION_FINALIZED)) {
      VersionAssignment assignment =
          Deployments.findReplayAssignment(
              state.getDeployment(), target.getStreamType(), target.getLogicVersion());
      ByteString release =
          request.hasRetirement()
              ? request.getRetirement().getRelease()
              : getReplacedRelease(requireNonNull(assignment));
      previousTargets.add(target.toBuilder().setRelease(release).build());
    }
    return previousTargets;
  }

  private static ByteString getReplacedRelease(VersionAssignment assignment) {
    return assignment.getShadowRelease().isEmpty()
        ? Deployments.listFormerShadows(assignment).getLast()
        : assignment.getShadowRelease();
  }
}
