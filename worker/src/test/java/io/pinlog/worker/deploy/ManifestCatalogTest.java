package io.pinlog.worker.deploy;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.testkit.ReleaseCompiler;
import io.pinlog.worker.deploy.plan.DeployPlanner;
import io.pinlog.worker.deploy.plan.EngineSelection;
import io.pinlog.worker.deploy.plan.Plan;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

      assertThatThrownBy(
              () ->
                  catalog.checkDeterminism(
                      request.build(),
                      new EngineSelection(deployment.build(), FeatureLevels.FIFTH_LEVEL)))
          .hasMessageContaining("is not deterministic");
      deployment.addStreamTypesBuilder().addSuspendedVersionsBuilder().setRelease(release.getId());
      assertThat(
              catalog.checkDeterminism(
                  request.build(),
                  new EngineSelection(deployment.build(), FeatureLevels.FIFTH_LEVEL)))
          .singleElement()
          .asString()
          .contains("Warning", "use equals");
    }
  }

  @Test
  void hotfixKeepsItsEngineVersionAndTheFindingsOfItsPredecessor() {
    String source =
        SOURCE.replace(
            "record Rename(String name)",
            "class Tag {} record Rename(String name, java.util.Set<Tag> tags)");
    try (Release original = Release.load(ReleaseCompiler.compileRelease(source));
        Release hotfix =
            Release.load(
                ReleaseCompiler.compileRelease(source.replace("? state", "? state.trim()")));
        Release successor =
            Release.load(
                ReleaseCompiler.compileRelease(source.replace("version = 1", "version = 2")))) {
      Map<ByteString, Release> releases =
          Map.of(original.getId(), original, hotfix.getId(), hotfix, successor.getId(), successor);
      var catalog =
          new ManifestCatalog(
              new ApplicationRepository(_ -> new CompletableFuture<>()),
              id -> requireNonNull(releases.get(id)));
      ApplicationState state =
          planDeploy(
              ApplicationState.newBuilder()
                  .setDeployment(Deployment.newBuilder().setApplication("sample"))
                  .build(),
              original,
              FeatureLevels.FOURTH_LEVEL,
              releases);
      EngineSelection engines =
          new EngineSelection(state.getDeployment(), FeatureLevels.FIFTH_LEVEL);

      assertThat(catalog.checkDeterminism(createDeploy(hotfix), engines))
          .satisfiesExactly(
              finding -> assertThat(finding).contains("use equals"),
              warning ->
                  assertThat(warning)
                      .contains("version 1 of sample runs on engine version 1", "Set<Tag>"));
      assertThatThrownBy(() -> catalog.checkDeterminism(createDeploy(successor), engines))
          .hasMessageContaining("is not deterministic");
      state = planDeploy(state, hotfix, FeatureLevels.FIFTH_LEVEL, releases);
      state = planDeploy(state, successor, FeatureLevels.FIFTH_LEVEL, releases);
      assertThat(state.getDeployment().getStreamTypes(0).getVersionsList())
          .extracting(VersionAssignment::getEngineVersion)
          .containsExactly(0, EngineVersions.SECOND_VERSION);

      state =
          planDeploy(
              ApplicationState.newBuilder()
                  .setDeployment(Deployment.newBuilder().setApplication("sample"))
                  .build(),
              original,
              FeatureLevels.FIFTH_LEVEL,
              releases);
      state = planDeploy(state, hotfix, FeatureLevels.FIFTH_LEVEL, releases);
      assertThat(state.getDeployment().getStreamTypes(0).getVersionsList())
          .extracting(VersionAssignment::getRelease, VersionAssignment::getEngineVersion)
          .containsExactly(tuple(hotfix.getId(), EngineVersions.SECOND_VERSION));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deployWarnsOfAProjectorThatWouldRefuseCancellations(boolean ignoresStateChanges) {
    String source =
        SOURCE.replace("rename.name() == \"\"", "rename.name().isEmpty()")
            + """
            @Projection(type = "sample", name = "renames", ignoresStateChanges = %s)
            class Renames implements Projector<Rename, Long> {
              public void applyEvent(Rename rename, RecordInfo record, Rows<Long> rows) {}
              public Long mergeRows(Long left, Long right) { return left + right; }
            }
            """
                .formatted(ignoresStateChanges);
    try (Release release = Release.load(ReleaseCompiler.compileRelease(source))) {
      var catalog =
          new ManifestCatalog(
              new ApplicationRepository(_ -> new CompletableFuture<>()), _ -> release);
      var engines = new EngineSelection(Deployment.getDefaultInstance(), FeatureLevels.FIFTH_LEVEL);

      assertThat(catalog.checkDeterminism(createDeploy(release), engines))
          .hasSize(ignoresStateChanges ? 0 : 1)
          .allMatch(warning -> warning.contains("projector of renames"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "applyCancellation, false, true",
    "applyMigration, true, true",
    "applyReset, true, true",
    "applyReset, false, false",
    "applyReset applyMigration applyCancellation, false, false",
    "applyRowChange, true, false"
  })
  void releaseThatThePreviousBuildCannotLoadNeedsTheFifthLevel(
      String methodNames, boolean ignoresStateChanges, boolean isRefused) {
    String source =
        SOURCE.replace("rename.name() == \"\"", "rename.name().isEmpty()")
            + """
            @Projection(type = "sample", name = "renames", ignoresStateChanges = %s)
            class Renames implements Projector<Rename, Long> {
              public void applyEvent(Rename rename, RecordInfo record, Rows<Long> rows) {}
              public Long mergeRows(Long left, Long right) { return left + right; }
              // METHODS
            }
            """
                .formatted(ignoresStateChanges);
    String methods = methodNames.replaceAll("\\w+", "public void $0(int count) {}");
    try (Release original = Release.load(ReleaseCompiler.compileRelease(source));
        Release changed =
            Release.load(ReleaseCompiler.compileRelease(source.replace("// METHODS", methods)))) {
      var catalog =
          new ManifestCatalog(
              new ApplicationRepository(_ -> new CompletableFuture<>()),
              id -> id.equals(original.getId()) ? original : changed);
      RolloutRequest.Builder patch = RolloutRequest.newBuilder();
      patch
          .getPatchBuilder()
          .addReplacementsBuilder()
          .setOriginal(original.getId())
          .setPatched(changed.getId());
      Deployment deployment = Deployment.getDefaultInstance();

      for (RolloutRequest request : List.of(createDeploy(changed), patch.build())) {
        catalog.checkDeterminism(
            request, new EngineSelection(deployment, FeatureLevels.FIFTH_LEVEL));
        var engines = new EngineSelection(deployment, FeatureLevels.FOURTH_LEVEL);
        if (isRefused) {
          assertThatThrownBy(() -> catalog.checkDeterminism(request, engines))
              .hasMessageContainingAll("Renames", methodNames, "0.4.0", "finalize-upgrade");
        } else {
          catalog.checkDeterminism(request, engines);
        }
      }
    }
  }

  private static RolloutRequest createDeploy(Release release) {
    RolloutRequest.Builder request = RolloutRequest.newBuilder();
    request.getDeployBuilder().setRelease(release.getId()).setTakeover(true);
    return request.build();
  }

  private static ApplicationState planDeploy(
      ApplicationState state,
      Release release,
      int featureLevel,
      Map<ByteString, Release> releases) {
    Plan plan =
        DeployPlanner.planDeploy(
            state,
            createDeploy(release).getDeploy(),
            id -> ReleaseChecks.createManifest(requireNonNull(releases.get(id))));
    return state.toBuilder()
        .setDeployment(
            new EngineSelection(state.getDeployment(), featureLevel)
                .assignVersions(plan.deployment()))
        .build();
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
