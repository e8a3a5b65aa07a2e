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

  @Test
  void analyzedHandlerIgnoresANewSignalButCoversItsRequestConstructor() {
    String source =
        """
        import io.pinlog.sdk.*;
        sealed interface Event {}
        record Open() implements Event {}
        @Internal record Paid(int cents) implements Event {}
        record Pay(int euros) { Pay { euros = euros * 11; } }
        @Effect(type = "claim", name = "pay")
        class Payer implements EffectHandler<Pay, Event> {
          public Event runEffect(Pay pay, EffectContext context) { return new Paid(pay.euros() * 12); }
          public Event createFailureEvent(Pay pay, String message) { return new Paid(0); }
        }
        @Workflow(type = "claim", version = 1, startsOn = Open.class)
        class Claim implements Logic<String, Event> {
          public String applyEvent(String state, Event event, Context context) { return ""; }
        }
        """;

    assertThat(analyzeHandler(source))
        .isEqualTo(analyzeHandler(source + "record Comment(String text) implements Event {}"))
        .isNotEqualTo(analyzeHandler(source.replace("* 11", "* 100")))
        .isNotEqualTo(analyzeHandler(source.replace("* 12", "* 100")));
  }

  private static String analyzeHandler(String source) {
    try (Release release = Release.load(ReleaseCompiler.compileRelease(source))) {
      var repository = new ApplicationRepository(_ -> new CompletableFuture<>());
      ReleaseManifest manifest =
          new ManifestCatalog(repository, _ -> release).analyzeRelease(release.getId());
      return Hashes.formatHex(manifest.getEffects(0).getFingerprint());
    }
  }
}
