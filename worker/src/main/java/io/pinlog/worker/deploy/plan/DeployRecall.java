package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.CodeHistory;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.RolloutRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides which rollout adds the deploys from below feature level 4 to the code histories. That
 * costs the analysis of each JAR, so a rollback, which needs no history, leaves it to a later one.
 */
public final class DeployRecall {
  /** The name of a history whose only succession, if any, has the last unrecalled generation. */
  private static final String UNRECALLED_DEPLOYS = "unrecalled-deploys";

  private DeployRecall() {}

  /** Returns whether the plan of {@code request} recalls the deploys. */
  public static boolean isRequired(ApplicationState state, RolloutRequest request) {
    return (request.hasDeploy() || request.hasPatch() || request.hasUpgrade())
        && getUnrecalledGeneration(state) > 0;
  }

  /** Returns the retained releases of the unrecalled deploys and patches, latest first. */
  public static List<ByteString> listReleases(
      ApplicationState state, List<GenerationRecord> generations) {
    return listReleases(state, generations, getUnrecalledGeneration(state));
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
    long generation = getUnrecalledGeneration(state);
    if (generation == 0) {
      return histories;
    }
    // It stays without a succession, because a commit ignores an empty list of histories.
    CodeHistory.Builder unrecalled = CodeHistory.newBuilder().setName(UNRECALLED_DEPLOYS);
    if (!isRequired(state, request)) {
      unrecalled.addSuccessionsBuilder().setEarlier(generation);
    }
    List<CodeHistory> recorded = new ArrayList<>(histories);
    recorded.removeIf(history -> history.getName().equals(UNRECALLED_DEPLOYS));
    recorded.add(unrecalled.build());
    return recorded;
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
