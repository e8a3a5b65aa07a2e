package io.pinlog.worker.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.engine.Release;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ManifestCatalogTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      record Rename(String name) {}
      @Workflow(type = "sample", version = 1, startsOn = Rename.class)
      class Sample implements Logic<String, Rename> {
        public String applyEvent(String state, Rename rename, Context context) {
          return rename.name() == "" ? state : rename.name();
        }
      }
      """;

  @Test
  void scanOnlyWarnsOfAReleaseThatAlreadyHasAVersion() {
    try (Release release = Release.load(ReleaseCompiler.compileRelease(SOURCE))) {
      var repository = new ApplicationRepository(_ -> new CompletableFuture<>());
      var catalog = new ManifestCatalog(repository, _ -> release);
      RolloutRequest.Builder request = RolloutRequest.newBuilder();
      request.getDeployBuilder().setRelease(release.getId());
      Deployment.Builder deployment = Deployment.newBuilder();

      assertThatThrownBy(() -> catalog.checkDeterminism(request.build(), deployment.build()))
          .hasMessageContaining("is not deterministic");
      deployment.addStreamTypesBuilder().addSuspendedVersionsBuilder().setRelease(release.getId());
      assertThat(catalog.checkDeterminism(request.build(), deployment.build()))
          .singleElement()
          .asString()
          .contains("Warning", "use equals");
    }
  }
}
