package io.pinlog.worker.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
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
  void manifestOfAnEarlierBuildServesOnlyAReleaseThatCannotBeAnalyzed() {
    try (Release release = Release.load(ReleaseCompiler.compileRelease(SOURCE))) {
      ReleaseManifest stored = ReleaseManifest.newBuilder().setRelease(release.getId()).build();
      String key = "release/v2/" + Hashes.formatHex(release.getId());
      var repository =
          new ApplicationRepository(
              request -> {
                Response.Builder response = Response.newBuilder();
                if (request.toString().contains(key)) {
                  response
                      .getMetadataBuilder()
                      .addEntriesBuilder()
                      .setKey(key)
                      .setValue(stored.toByteString());
                }
                return CompletableFuture.completedFuture(response.build());
              });
      var refusingCatalog =
          new ManifestCatalog(
              repository,
              _ -> {
                throw new PinlogException(ErrorCode.RELEASE_REFUSED, "Injected failure");
              });

      assertThat(refusingCatalog.getManifest(release.getId())).isEqualTo(stored);
      assertThat(new ManifestCatalog(repository, _ -> release).getManifest(release.getId()))
          .isEqualTo(ReleaseChecks.createManifest(release));
    }
  }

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
