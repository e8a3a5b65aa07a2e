package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.BuildChange;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RolloutRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class BuildRolloutTest {
  private static final RolloutRequest DEPLOY =
      RolloutRequest.newBuilder().setDeploy(DeployOptions.getDefaultInstance()).build();
  private static final RolloutRequest REBUILD =
      RolloutRequest.newBuilder().setChangeBuild(BuildChange.getDefaultInstance()).build();

  @Test
  void rebuildAndDeployThatOverlapAreRetriedInsteadOfRefused() {
    assertOverlapFails(DEPLOY, REBUILD, ErrorCode.UNAVAILABLE);
    assertOverlapFails(REBUILD, DEPLOY, ErrorCode.UNAVAILABLE);
    assertOverlapFails(DEPLOY, DEPLOY, ErrorCode.CONFLICT);
  }

  private static void assertOverlapFails(
      RolloutRequest active, RolloutRequest request, ErrorCode expectedCode) {
    ApplicationState.Builder state = RolloutTransitions.createInitialState("order").toBuilder();
    state.getRolloutBuilder().setRequest(active);
    Plan plan = new Plan(state.getDeployment(), 0, List.of(), List.of());

    assertThatThrownBy(() -> RolloutTransitions.startRollout(state.build(), request, plan, 0))
        .hasFieldOrPropertyWithValue("code", expectedCode);
  }
}
