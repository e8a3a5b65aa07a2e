package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.CodeHistory;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stale check after deploys of release 0.4.0, which records no members and no callbacks. */
class DeployRecallTest {
  /** {@code rate} is the result of an override of a library's method, or 0 if there is none. */
  private record Branch(int logicVersion, int fee, int rate, int discount) {}

  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      record Filed(long cents) {}
      record Pay(long cents) {}
      @Workflow(type = "claim", application = "freight", version = VERSION, startsOn = Filed.class)
      class ClaimLogic implements Logic<Filed, Filed> {
        public Filed applyEvent(Filed state, Filed event, Context context) { return event; }
      }
      @Effect(type = "claim", name = "pay")
      class PayHandler implements EffectHandler<Pay, Filed> {
        public Filed runEffect(Pay pay, EffectContext context) { return new Filed(Fees.computeTotal()); }
        public Filed createFailureEvent(Pay pay, String message) { return null; }
      }
      @Projection(type = "claim", name = "totals", version = 1, ignoresStateChanges = true)
      class Totals implements Projector<Filed, Long> {
        public void applyEvent(Filed filed, RecordInfo record, Rows<Long> rows) {
          rows.mergeRow("all", Fees.computeTotal());
        }
        public Long mergeRows(Long left, Long right) { return left + right; }
      }
      class Fees {
        static long computeTotal() { return computeFee() + new OwnBank().get() - computeDiscount(); }
        static long computeFee() { return FEE; }
        static class OwnBank extends Bank { OVERRIDE }
        static long computeDiscount() { return DISCOUNT; }
      }
      """;

  private static final Map<Branch, ReleaseManifest> MANIFESTS = new HashMap<>();
  private static final Map<ByteString, ReleaseManifest> ANALYZED_MANIFESTS = new HashMap<>();
  private static Path library;

  private final ApplicationModel model = new ApplicationModel();

  /** The manifests that release 0.4.0 has stored. */
  private final Map<Branch, ReleaseManifest> earlierManifests = new HashMap<>();

  @BeforeAll
  static void createLibrary(@TempDir Path directory) throws IOException {
    library =
        Files.write(
            directory.resolve("bank.jar"),
            ReleaseCompiler.compileRelease(
                "class Bank { long getRate() { return 1; } long get() { return getRate(); } }"));
  }

  /** Bit {@code n} of {@code builds} is set if release 0.4.0 makes deploy {@code n}. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
  void fixesAreProtectedWhicheverBuildDeploysThem(int builds) throws IOException {
    List<Branch> branches =
        List.of(
            new Branch(1, 1, 1, 0),
            new Branch(1, 2, 1, 0),
            new Branch(1, 2, 2, 0),
            new Branch(1, 2, 2, 1));
    for (int index = 0; index < branches.size(); index++) {
      if ((builds >> index & 1) == 1) {
        deployWithPreviousBuild(branches.get(index));
      } else {
        deployBranch(branches.get(index));
      }
    }

    assertRefused(new Branch(1, 1, 2, 2), "Fees.computeFee");
    assertRefused(new Branch(1, 2, 1, 2), "getRate");
    deployBranch(new Branch(1, 2, 2, 2));
    assertThat(DeployRecall.listReleases(model.state, model.generations)).isEmpty();
    assertRefused(new Branch(1, 1, 2, 3), "Fees.computeFee");
    deployBranch(new Branch(1, 3, 3, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void jarWithoutACallbackFixOfThePreviousBuildNeedsAFlag(int faultyRate) throws IOException {
    Branch faulty = new Branch(1, 1, faultyRate, 0);
    deployWithPreviousBuild(faulty);
    deployWithPreviousBuild(new Branch(1, 1, 2, 0));

    assertRefused(faulty, "handler/claim/pay", "projector/totals/1");
    ReleaseManifest.Builder revert = getManifest(faulty);
    String flag = "all=" + Hashes.formatHex(revert.getRelease());
    model.startDeploy(revert, DeployOptions.newBuilder().addBinds(flag)).completeJobs();
    deployBranch(new Branch(1, 1, faultyRate, 1));
  }

  @Test
  void recallAfterAReturnAnalyzesOnlyItsDeploysAndTheirPredecessor() throws IOException {
    deployBranch(new Branch(1, 1, 1, 0));
    Branch predecessor = new Branch(1, 2, 1, 0);
    deployBranch(predecessor);
    Branch fix = new Branch(1, 2, 2, 0);
    deployWithPreviousBuild(fix);
    deployWithPreviousBuild(new Branch(1, 2, 2, 1));
    model.startRollback(0, false).completeJobs();

    assertThat(DeployRecall.listReleases(model.state, model.generations))
        .containsExactly(getManifest(fix).getRelease(), getManifest(predecessor).getRelease());
    // The change that was rolled back needs no flag.
    deployBranch(new Branch(1, 2, 2, 1));
    model.startRollback(0, false).completeJobs();
    assertThat(DeployRecall.listReleases(model.state, model.generations)).isEmpty();
  }

  @Test
  void callbackOfAnOutdatedJarIsMergedWithoutAFlag() throws IOException {
    deployWithPreviousBuild(new Branch(1, 1, 1, 0));
    deployWithPreviousBuild(new Branch(2, 1, 2, 0));
    deployWithPreviousBuild(new Branch(1, 1, 3, 0));
    deployWithPreviousBuild(new Branch(3, 1, 2, 0));

    assertRefused(new Branch(3, 1, 1, 0), "getRate");
    deployBranch(new Branch(3, 1, 3, 0));
  }

  private void assertRefused(Branch branch, String... expectedTexts) throws IOException {
    ReleaseManifest.Builder release = getManifest(branch);
    assertThatThrownBy(() -> model.startDeploy(release))
        .hasMessageContaining("could lose a fix")
        .hasMessageContainingAll(expectedTexts);
  }

  private void deployBranch(Branch branch) throws IOException {
    ReleaseManifest.Builder release = getManifest(branch);
    model.startDeploy(release).completeJobs();
    assertThat(model.state.getDeployment().getCurrentRelease()).isEqualTo(release.getRelease());
  }

  /** Release 0.4.0 analyzes no callback, and copies the histories that it does not know. */
  private void deployWithPreviousBuild(Branch branch) throws IOException {
    ReleaseManifest.Builder release = getManifest(branch);
    earlierManifests.put(branch, removeDetails(release.build()));
    Map<ByteString, ReleaseManifest> storedManifests = new HashMap<>(model.manifests);
    model.manifests.replaceAll((_, manifest) -> removeDetails(manifest));
    model.analyzedManifests.replaceAll((_, manifest) -> removeDetails(manifest));
    List<CodeHistory> copied =
        model.state.getCodeHistoriesList().stream().filter(DeployRecallTest::isNew).toList();

    model.startDeploy(removeDetails(release.build()).toBuilder()).completeJobs();

    model.manifests.putAll(storedManifests);
    model.analyzedManifests.putAll(ANALYZED_MANIFESTS);
    Stream<CodeHistory> known =
        model.state.getCodeHistoriesList().stream().filter(history -> !isNew(history));
    model.state =
        model.state.toBuilder()
            .clearCodeHistories()
            .addAllCodeHistories(Stream.concat(known, copied.stream()).toList())
            .build();
  }

  private static boolean isNew(CodeHistory history) {
    return history.getName().contains("members");
  }

  private static ReleaseManifest removeDetails(ReleaseManifest manifest) {
    ReleaseManifest.Builder earlier = manifest.toBuilder();
    earlier
        .getEffectsBuilderList()
        .forEach(effect -> effect.clearCallbackFingerprint().clearMemberFingerprints());
    earlier
        .getProjectorsBuilderList()
        .forEach(projector -> projector.clearCallbackFingerprint().clearMemberFingerprints());
    return earlier.build();
  }

  private ReleaseManifest.Builder getManifest(Branch branch) throws IOException {
    if (!MANIFESTS.containsKey(branch)) {
      String override =
          branch.rate() == 0 ? "" : "long getRate() { return " + branch.rate() + "; }";
      String source =
          SOURCE
              .replace("VERSION", Integer.toString(branch.logicVersion()))
              .replace("FEE", Integer.toString(branch.fee()))
              .replace("OVERRIDE", override)
              .replace("DISCOUNT", Integer.toString(branch.discount()));
      Release release = Release.load(ReleaseCompiler.compileRelease(List.of(library), source));
      MANIFESTS.put(branch, ReleaseChecks.createManifest(release));
      ANALYZED_MANIFESTS.put(
          release.getId(), ReleaseChecks.createManifest(release, /* includesPermits= */ false));
    }
    model.analyzedManifests.putAll(ANALYZED_MANIFESTS);
    return earlierManifests.getOrDefault(branch, MANIFESTS.get(branch)).toBuilder();
  }
}
