package io.pinlog.worker.deploy.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.QueryCheck;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionChange;
import io.pinlog.api.v1.VersionChangeKind;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.worker.deploy.plan.DeploymentEditor.VersionKey;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Plans the comparison of query results, from a takeover's preparation until its finalization. */
public final class QueryChecks {
  private QueryChecks() {}

  public static boolean hasTakeover(Plan plan) {
    return !listTakeovers(plan.changes()).isEmpty();
  }

  /** From feature level 5, generations order the steps and the takeovers of {@code plan}. */
  public static Plan enableGenerationOrder(Plan plan) {
    return new Plan(
        editTakeovers(plan, assignment -> assignment.setStoresGeneration(true)),
        plan.parentGeneration(),
        plan.changes(),
        plan.notes());
  }

  /**
   * Returns the planned deployment with the fields that {@code request} lets its takeover change.
   */
  static Deployment addChecks(Plan plan, RolloutRequest request, long nowMs) {
    if (request.getDeploy().getSkipShadow()) {
      return plan.deployment();
    }
    return editTakeovers(
        plan,
        assignment -> {
          QueryCheck.Builder check =
              QueryCheck.newBuilder()
                  .addAllAcceptedFields(request.getAcceptedFieldsList())
                  .setStartTimeMs(nowMs);
          if (assignment.getStoresGeneration()) {
            check
                .setStartGeneration(plan.deployment().getGeneration())
                .addAllWithdrawnReleases(assignment.getWithdrawnReleasesList());
          }
          assignment.setQueryCheck(check);
        });
  }

  private static Deployment editTakeovers(Plan plan, Consumer<VersionAssignment.Builder> edit) {
    Set<VersionKey> takeovers = listTakeovers(plan.changes());
    if (takeovers.isEmpty()) {
      return plan.deployment();
    }
    Deployment.Builder deployment = plan.deployment().toBuilder();
    for (StreamTypeDeployment.Builder type : deployment.getStreamTypesBuilderList()) {
      for (VersionAssignment.Builder assignment :
          Iterables.concat(type.getVersionsBuilderList(), type.getSuspendedVersionsBuilderList())) {
        if (takeovers.contains(
            new VersionKey(type.getStreamType(), assignment.getLogicVersion()))) {
          edit.accept(assignment);
        }
      }
    }
    return deployment.build();
  }

  /** Makes {@code job} compare each target with the release that it replaces or has replaced. */
  static ReplayJob.Builder addBaselines(ReplayJob job, ApplicationState state) {
    ReplayJob.Builder compared = job.toBuilder();
    RolloutRequest request = state.getRollout().getRequest();
    Set<VersionKey> takeovers = listTakeovers(state.getRollout().getChangesList());
    Set<String> acceptedFields = new TreeSet<>(request.getAcceptedFieldsList());
    for (VersionRelease target : job.getTargetsList()) {
      VersionKey key = new VersionKey(target.getStreamType(), target.getLogicVersion());
      VersionAssignment assignment =
          requireNonNull(
              Deployments.findReplayAssignment(
                  state.getDeployment(), key.streamType(), key.logicVersion()));
      if (!assignment.getRelease().equals(target.getRelease())) {
        compared.addBaselines(target.toBuilder().setRelease(assignment.getRelease()));
      } else {
        if (assignment.hasQueryCheck()) {
          compared.addBaselines(target.toBuilder().setRelease(assignment.getShadowRelease()));
        }
        Deployments.listPendingFinalizations(assignment)
            .forEach(
                pending -> acceptedFields.addAll(pending.getQueryCheck().getAcceptedFieldsList()));
      }
      // A takeover also ends the shadows of other versions, for which it names no field.
      compared
          .addTargetChecksBuilder()
          .setStreamType(key.streamType())
          .setLogicVersion(key.logicVersion())
          .addAllAcceptedFields(
              takeovers.isEmpty() || takeovers.contains(key)
                  ? request.getAcceptedFieldsList()
                  : List.of());
    }
    return compared
        .addAllAcceptedFields(acceptedFields)
        .setSkipUncompared(
            request.getSkipUnreplayable() || request.getDeploy().getSkipUnreplayable());
  }

  private static Set<VersionKey> listTakeovers(List<VersionChange> changes) {
    return changes.stream()
        .filter(change -> change.getKind() == VersionChangeKind.VERSION_TAKEN_OVER)
        .map(change -> new VersionKey(change.getStreamType(), change.getLogicVersion()))
        .collect(Collectors.toSet());
  }
}
