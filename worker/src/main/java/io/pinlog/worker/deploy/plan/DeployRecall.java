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
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides which rollout adds the deploys of earlier builds to the code histories: those from below
 * feature level 4, and the members and single libraries that release 0.4.0 did not record. That
 * costs the analysis of each JAR, so a rollback, which needs no history, leaves it to a later one.
 */
public final class DeployRecall {
  /** The name of a history whose only succession, if any, has the last unrecalled generation. */
  private static final String UNRECALLED_DEPLOYS = "unrecalled-deploys";

  /**
   * The name of a history whose only succession has the last generation with recorded members.
   * Release 0.4.0 copies it unchanged, so each later deploy in effect is one of that release.
   */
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
    return canRecall(request)
        && (getUnrecalledGeneration(state) > 0 || hasUnrecalledMembers(state));
  }

  private static boolean canRecall(RolloutRequest request) {
    return request.hasDeploy() || request.hasPatch() || request.hasUpgrade();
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

  /** Returns those whose members are unrecalled, and then the one that they have succeeded. */
  static List<ByteString> listReleasesWithoutMembers(
      ApplicationState state, List<GenerationRecord> generations) {
    if (!hasUnrecalledMembers(state)) {
      return List.of();
    }
    long recalledGeneration = getStoredGeneration(state, RECALLED_MEMBERS);
    Set<ByteString> retainedReleases = Deployments.getRetainedReleases(state);
    List<ByteString> releases = new ArrayList<>();
    for (GenerationRecord deploy :
        TableConversion.listDeploys(generations, state.getDeployment().getGeneration()).toList()) {
      if (retainedReleases.contains(getRelease(deploy))) {
        releases.add(getRelease(deploy));
        if (deploy.getDeployment().getGeneration() <= recalledGeneration
            || releases.size() == MAX_MEMBER_DEPLOY_COUNT) {
          break;
        }
      }
    }
    return releases;
  }

  /** Returns those of the deploys and patches in effect at {@code generation}, latest first. */
  static List<ByteString> listReleases(
      ApplicationState state, List<GenerationRecord> generations, long generation) {
    return TableConversion.listDeploys(generations, generation)
        .map(DeployRecall::getRelease)
        .filter(Deployments.getRetainedReleases(state)::contains)
        .toList();
  }

  private static ByteString getRelease(GenerationRecord deploy) {
    return deploy.getRequest().hasDeploy()
        ? deploy.getRequest().getDeploy().getRelease()
        : deploy.getDeployment().getCurrentRelease();
  }

  /** Returns {@code histories} with what is unrecalled after the commit of {@code request}. */
  static List<CodeHistory> recordUnrecalledGeneration(
      ApplicationState state, RolloutRequest request, List<CodeHistory> histories) {
    List<CodeHistory> recorded = new ArrayList<>(histories);
    if (canRecall(request)) {
      CodeHistory.Builder recalled = CodeHistory.newBuilder().setName(RECALLED_MEMBERS);
      recalled.addSuccessionsBuilder().setEarlier(state.getDeployment().getGeneration() + 1);
      recorded.removeIf(history -> history.getName().equals(RECALLED_MEMBERS));
      recorded.add(recalled.build());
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
    // The generation after the parent is the last deploy or patch in effect.
    return state.getDeployment().getGeneration() > 0
        && state.getParentGeneration() + 1 > getStoredGeneration(state, RECALLED_MEMBERS);
  }

  /** Returns 0 if all deploys are in the histories. */
  private static long getUnrecalledGeneration(ApplicationState state) {
    return state.getDeployment().hasBindingTable()
        ? getStoredGeneration(state, UNRECALLED_DEPLOYS)
        : state.getDeployment().getGeneration();
  }

  /** Returns 0 if the history is absent or empty. */
  private static long getStoredGeneration(ApplicationState state, String historyName) {
    return state.getCodeHistoriesList().stream()
        .filter(history -> history.getName().equals(historyName))
        .flatMap(history -> history.getSuccessionsList().stream())
        .mapToLong(CodeHistory.Succession::getEarlier)
        .findAny()
        .orElse(0);
  }
}
