package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.CodeHistory;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.RolloutRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides which rollout adds the deploys of earlier builds to the code histories: those from below
 * feature level 4, and the members and single libraries that release 0.4.0 did not record. That
 * costs the analysis of each JAR, so a rollback, which needs no history, leaves it to a later one.
 */
public final class DeployRecall {
  /** The name of a history whose only succession, if any, has the last unrecalled generation. */
  private static final String UNRECALLED_DEPLOYS = "unrecalled-deploys";

  /** The name of an empty history, which is absent until the members have been recalled. */
  private static final String RECALLED_MEMBERS = "recalled-members";

  /** As many as a history of whole fingerprints has. */
  private static final int MAX_MEMBER_DEPLOY_COUNT = 64;

  private DeployRecall() {}

  /** Returns whether {@code error} ends the analysis of a JAR for good: it is refused or lost. */
  public static boolean isPermanentFailure(PinlogException error) {
    return !error.isRetryable()
        || (error.getCause() instanceof PinlogException cause
            && cause.getCode() == ErrorCode.NOT_FOUND);
  }

  /** Returns whether the plan of {@code request} recalls the deploys. */
  public static boolean isRequired(ApplicationState state, RolloutRequest request) {
    return (request.hasDeploy() || request.hasPatch() || request.hasUpgrade())
        && (getUnrecalledGeneration(state) > 0 || hasUnrecalledMembers(state));
  }

  /** Returns the retained releases that the recall analyzes. */
  public static List<ByteString> listReleases(
      ApplicationState state, List<GenerationRecord> generations) {
    return Stream.concat(
            listUnrecalledReleases(state, generations).stream(),
            listReleasesWithoutMembers(state, generations).stream())
        .toList();
  }

  /** Returns the retained releases of the unrecalled deploys and patches, latest first. */
  static List<ByteString> listUnrecalledReleases(
      ApplicationState state, List<GenerationRecord> generations) {
    long generation = getUnrecalledGeneration(state);
    return generation == 0 ? List.of() : listReleases(state, generations, generation);
  }

  /** Returns those whose members are unrecalled, latest first. */
  static List<ByteString> listReleasesWithoutMembers(
      ApplicationState state, List<GenerationRecord> generations) {
    return hasUnrecalledMembers(state)
        ? listReleases(state, generations, state.getDeployment().getGeneration()).stream()
            .limit(MAX_MEMBER_DEPLOY_COUNT)
            .toList()
        : List.of();
  }

  /** Returns those of the deploys and patches in effect at {@code generation}, latest first. */
  static List<ByteString> listReleases(
      ApplicationState state, List<GenerationRecord> generations, long generation) {
    return TableConversion.listDeploys(generations, generation)
        .map(
            deploy ->
                deploy.getRequest().hasDeploy()
                    ? deploy.getRequest().getDeploy().getRelease()
                    : deploy.getDeployment().getCurrentRelease())
        .filter(Deployments.getRetainedReleases(state)::contains)
        .toList();
  }

  /** Returns {@code histories} with what is unrecalled after the commit of {@code request}. */
  static List<CodeHistory> recordUnrecalledGeneration(
      ApplicationState state, RolloutRequest request, List<CodeHistory> histories) {
    List<CodeHistory> recorded = new ArrayList<>(histories);
    if (state.getDeployment().getGeneration() == 0
        || (hasUnrecalledMembers(state) && isRequired(state, request))) {
      recorded.add(CodeHistory.newBuilder().setName(RECALLED_MEMBERS).build());
    }
    long generation = getUnrecalledGeneration(state);
    if (generation == 0) {
      return recorded;
    }
    // It stays without a succession, because a commit ignores an empty list of histories.
    CodeHistory.Builder unrecalled = CodeHistory.newBuilder().setName(UNRECALLED_DEPLOYS);
    if (!isRequired(state, request)) {
      unrecalled.addSuccessionsBuilder().setEarlier(generation);
    }
    recorded.removeIf(history -> history.getName().equals(UNRECALLED_DEPLOYS));
    recorded.add(unrecalled.build());
    return recorded;
  }

  private static boolean hasUnrecalledMembers(ApplicationState state) {
    return state.getDeployment().getGeneration() > 0
        && state.getCodeHistoriesList().stream()
            .noneMatch(history -> history.getName().equals(RECALLED_MEMBERS));
  }

  /** Returns 0 if all deploys are in the histories. */
  private static long getUnrecalledGeneration(ApplicationState state) {
    if (!state.getDeployment().hasBindingTable()) {
      return state.getDeployment().getGeneration();
    }
    return state.getCodeHistoriesList().stream()
        .filter(history -> history.getName().equals(UNRECALLED_DEPLOYS))
        .flatMap(history -> history.getSuccessionsList().stream())
        .mapToLong(CodeHistory.Succession::getEarlier)
        .findAny()
        .orElse(0);
  }
}
