package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.ReleaseManifest;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The projection has had the same version since generation 1. */
class RetentionGenerationTest {
  private final ApplicationModel model = new ApplicationModel();

  @Test
  void recordsEachChangeOfForgetsDeletedStreams() {
    model.featureLevel = FeatureLevels.THIRD_LEVEL;
    deployRelease("retaining", false);
    assertThat(model.state.getDeployment().getProjectionChangesList()).isEmpty();

    deployRelease("forgetting", true);
    assertThat(getRetentionGeneration()).isEqualTo(2);
    model.startRollback(1, false).completeJobs();
    assertThat(getRetentionGeneration()).isEqualTo(3);
    deployRelease("unrelated", false);

    assertThat(getRetentionGeneration()).isEqualTo(3);
    assertThat(Suppliers.getProjectionChange(model.state.getDeployment(), "paid").getGeneration())
        .isZero();
  }

  @Test
  void recordsNoChangeBelowTheThirdLevel() {
    deployRelease("retaining", false);
    deployRelease("forgetting", true);

    assertThat(model.state.getDeployment().getProjectionChangesList()).isEmpty();
  }

  private long getRetentionGeneration() {
    return Suppliers.getRetentionGeneration(model.state.getDeployment(), "paid");
  }

  private void deployRelease(String name, boolean forgetsDeletedStreams) {
    ReleaseManifest.Builder release = ApplicationModel.createRelease(name, Map.of(1, "logic"));
    release
        .addProjectorsBuilder()
        .getProjectionBuilder()
        .setName("paid")
        .setStreamType(ApplicationModel.TYPE)
        .setVersion(1)
        .setJdbcSecret("reports")
        .setForgetsDeletedStreams(forgetsDeletedStreams);
    release.addProjections(release.getProjectors(0).getProjection());
    model.startDeploy(release).completeJobs();
  }
}
