package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.PatchOptions.Replacement;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RolloutRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class PatchedProjectorPlannerTest {
  private static final Replacement PATCH =
      Replacement.newBuilder()
          .setOriginal(ByteString.copyFromUtf8("retired"))
          .setPatched(ByteString.copyFromUtf8("patched"))
          .build();

  @Test
  void patchOfARetiredReleaseLastsUntilItsCopyIsRetired() {
    RolloutRequest.Builder request = RolloutRequest.newBuilder();
    assertThat(planReplacements(request.build())).containsExactly(PATCH);

    request.getRetirementBuilder().setRelease(PATCH.getPatched());
    assertThat(planReplacements(request.build())).isEmpty();
  }

  private static List<Replacement> planReplacements(RolloutRequest request) {
    Deployment deployment = Deployment.newBuilder().addPatchedProjectors(PATCH).build();
    return PatchedProjectorPlanner.planReplacements(
        deployment,
        deployment,
        deployment,
        request,
        PATCH.getPatched()::equals,
        _ -> ReleaseManifest.getDefaultInstance());
  }
}
