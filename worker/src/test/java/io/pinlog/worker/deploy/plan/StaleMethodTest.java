package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.Hashes;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.core.testing.KnownIssue;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.testkit.ReleaseCompiler;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A branch that was never deployed lacks a fix, and has changed another method of that code. */
class StaleMethodTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.function.LongSupplier;
      record Filed(long cents) {}
      record Pay(long cents) {}
      @Workflow(type = "claim", application = "freight", version = 1, startsOn = Filed.class)
      class ClaimLogic implements Logic<Filed, Filed> {
        public Filed applyEvent(Filed state, Filed event, Context context) { return event; }
      }
      class Fees {
        static long computeDiscount(long cents) { DISCOUNT }
        static long computeFee(long cents) { FEE }
      }
      """;

  private static final String HANDLER =
      """
      @Effect(type = "claim", name = "pay")
      class PayHandler implements EffectHandler<Pay, Filed> {
        public Filed runEffect(Pay pay, EffectContext context) {
          return new Filed(Fees.computeFee(pay.cents()) - Fees.computeDiscount(pay.cents()));
        }
        public Filed createFailureEvent(Pay pay, String message) { return null; }
      }
      """;

  private static final String PROJECTOR =
      """
      @Projection(type = "claim", name = "totals", version = 1, ignoresStateChanges = true)
      class Totals implements Projector<Filed, Long> {
        public void applyEvent(Filed filed, RecordInfo record, Rows<Long> rows) {
          rows.mergeRow("all", Fees.computeFee(filed.cents()) - Fees.computeDiscount(filed.cents()));
        }
        public Long mergeRows(Long left, Long right) { return left + right; }
      }
      """;

  private static final String NO_DISCOUNT = "return 0;";
  private static final String DISCOUNT =
      "LongSupplier discount = () -> 5; return discount.getAsLong();";

  private final ApplicationModel model = new ApplicationModel();
  private int logicVersion = 1;

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false"})
  void branchWithAReplacedMethodNeedsAFlag(boolean isHandler, boolean isFeeInLambda) {
    String code = isHandler ? HANDLER : PROJECTOR;
    deployRelease(code, NO_DISCOUNT, createFee(1, isFeeInLambda));
    deployRelease(code, NO_DISCOUNT, createFee(2, isFeeInLambda));
    deployRelease(code, NO_DISCOUNT, createFee(3, isFeeInLambda));

    ReleaseManifest.Builder branch = compileRelease(code, DISCOUNT, createFee(1, isFeeInLambda));
    assertThatThrownBy(() -> model.startDeploy(branch))
        .hasMessageContainingAll("Fees.computeFee", "as in a branch that lacks a fix", "--bind");

    deployRelease(code, DISCOUNT, createFee(3, isFeeInLambda));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fixThatThePreviousBuildDeployedIsProtected(boolean rollsBackFirst) {
    deployRelease(HANDLER, NO_DISCOUNT, createFee(1, false));
    deployRelease(HANDLER, NO_DISCOUNT, createFee(2, false));
    deployRelease(HANDLER, "return 1;", createFee(2, false));
    removeMemberHistories();
    if (rollsBackFirst) {
      model.startRollback(0, false).completeJobs();
    }

    assertRefused(compileRelease(HANDLER, DISCOUNT, createFee(1, false)));
    deployRelease(HANDLER, DISCOUNT, createFee(2, false));
    assertThat(DeployRecall.listReleases(model.state, List.of())).isEmpty();
    assertRefused(compileRelease(HANDLER, "return 2;", createFee(1, false)));
  }

  @ParameterizedTest
  @ValueSource(strings = {NO_DISCOUNT, "return 1;"})
  void revertThatThePreviousBuildDeployedIsProtected(String discountInRevert) {
    deployRelease(HANDLER, NO_DISCOUNT, createFee(1, false));
    deployRelease(HANDLER, NO_DISCOUNT, createFee(2, false));
    bindRelease(compileRelease(HANDLER, discountInRevert, createFee(1, false)), "all");
    removeMemberHistories();

    assertRefused(compileRelease(HANDLER, DISCOUNT, createFee(2, false)));
    deployRelease(HANDLER, DISCOUNT, createFee(1, false));
    deployRelease(HANDLER, DISCOUNT, createFee(3, false));
  }

  @ParameterizedTest
  @CsvSource({
    "all, return 0;, 2",
    "all, return 1;, 2",
    "all, return 1;, 3",
    "handler/claim/pay, return 1;, 2"
  })
  void revertThatThePreviousBuildDeployedAsAHotfixIsProtected(
      String target, String discount, int mergedVersion) {
    deployRelease(HANDLER, NO_DISCOUNT, createFee(1, false));
    deployRelease(HANDLER, NO_DISCOUNT, createFee(2, false));
    logicVersion = 2;
    deployRelease(HANDLER, discount, createFee(2, false));
    logicVersion = 1;
    // The hotfix is another JAR than the first deploy.
    bindRelease(
        compileRelease(HANDLER + "class Unused {}", NO_DISCOUNT, createFee(1, false)), target);
    logicVersion = mergedVersion;
    bindRelease(compileRelease(HANDLER, discount, createFee(1, false)), "all");
    removeMemberHistories();

    ReleaseManifest.Builder branch = compileRelease(HANDLER, DISCOUNT, createFee(2, false));
    assertThatThrownBy(() -> model.startDeploy(branch)).hasMessageContaining("Fees.computeFee");
    deployRelease(HANDLER, DISCOUNT, createFee(1, false));
  }

  @Test
  void hotfixOfThePreviousBuildDoesNotRevertAHigherVersionsChange() {
    deployRelease(HANDLER, NO_DISCOUNT, createFee(1, false));
    logicVersion = 2;
    deployRelease(HANDLER, "return 1;", createFee(1, false));
    logicVersion = 1;
    bindRelease(compileRelease(HANDLER, NO_DISCOUNT, createFee(2, false)), "handler/claim/pay");
    logicVersion = 2;
    bindRelease(compileRelease(HANDLER, "return 1;", createFee(2, false)), "all");
    removeMemberHistories();

    deployRelease(HANDLER, "return 1;", createFee(3, false));
    deployRelease(HANDLER, "return 2;", createFee(3, false));
  }

  @Test
  void changeCanBeRepeatedAfterItsRollback() {
    deployRelease(HANDLER, NO_DISCOUNT, createFee(1, false));
    deployRelease(HANDLER, NO_DISCOUNT, createFee(2, false));
    model.startRollback(0, false).completeJobs();
    deployRelease(HANDLER, "return 1;", createFee(1, false));
    deployRelease(HANDLER, "return 2;", createFee(2, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void branchWithoutTheFixAfterARollbackNeedsAFlag(boolean isHandler) {
    String code = isHandler ? HANDLER : PROJECTOR;
    deployRelease(code, NO_DISCOUNT, createFee(1, false));
    deployRelease(code, NO_DISCOUNT, createFee(2, false));
    model.startRollback(0, false).completeJobs();
    deployRelease(code, NO_DISCOUNT, createFee(3, false));

    assertRefused(compileRelease(code, DISCOUNT, createFee(2, false)));
    deployRelease(code, DISCOUNT, createFee(3, false));
  }

  @ParameterizedTest
  @CsvSource({"return 0;, 1", "return 1;, 1", "return 0;, 3"})
  void branchWithARevertedMethodNeedsAFlag(String discountInRevert, int finalFactor) {
    deployRelease(HANDLER, NO_DISCOUNT, createFee(1, false));
    deployRelease(HANDLER, NO_DISCOUNT, createFee(2, false));
    bindRelease(compileRelease(HANDLER, discountInRevert, createFee(1, false)), "all");
    deployRelease(HANDLER, "return 2;", createFee(finalFactor, false));

    ReleaseManifest.Builder branch = compileRelease(HANDLER, DISCOUNT, createFee(2, false));
    assertRefused(branch);
    bindRelease(branch, "all");
    deployRelease(HANDLER, "return 3;", createFee(2, false));
  }

  @ParameterizedTest
  @ValueSource(strings = {"all", "handler/claim/pay"})
  void hotfixIsMergedWithoutAFlagAndThenProtected(String target) {
    deployRelease(HANDLER, NO_DISCOUNT, createFee(1, false));
    logicVersion = 2;
    deployRelease(HANDLER, NO_DISCOUNT, createFee(1, false));
    logicVersion = 1;
    bindRelease(compileRelease(HANDLER, NO_DISCOUNT, createFee(2, false)), target);
    logicVersion = 2;
    deployRelease(HANDLER, NO_DISCOUNT, createFee(2, false));

    assertRefused(compileRelease(HANDLER, DISCOUNT, createFee(1, false)));
    deployRelease(HANDLER, DISCOUNT, createFee(2, false));
  }

  @Test
  void hotfixOfAHandlerThatAHigherVersionHasChangedIsProtected() {
    deployRelease(HANDLER, NO_DISCOUNT, createFee(1, false));
    logicVersion = 2;
    deployRelease(HANDLER, "return 1;", createFee(1, false));
    logicVersion = 1;
    bindRelease(compileRelease(HANDLER, NO_DISCOUNT, createFee(2, false)), "handler/claim/pay");
    logicVersion = 2;
    bindRelease(compileRelease(HANDLER, "return 1;", createFee(2, false)), "all");

    assertRefused(compileRelease(HANDLER, DISCOUNT, createFee(1, false)));
    deployRelease(HANDLER, DISCOUNT, createFee(2, false));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void branchWithoutTheFixOfANewProjectionVersionNeedsAFlag(int branchVersion) {
    deployRelease(PROJECTOR, NO_DISCOUNT, createFee(1, false));
    deployRelease(createProjector(2), NO_DISCOUNT, createFee(2, false));

    assertRefused(compileRelease(createProjector(branchVersion), DISCOUNT, createFee(1, false)));
    deployRelease(createProjector(2), DISCOUNT, createFee(2, false));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void returnToAMethodOfThePreviousProjectionVersionNeedsAFlag(int branchVersion) {
    deployRelease(PROJECTOR, NO_DISCOUNT, createFee(1, false));
    deployRelease(createProjector(2), DISCOUNT, createFee(2, false));
    ReleaseManifest.Builder branch =
        compileRelease(createProjector(branchVersion), DISCOUNT, createFee(1, false));
    assertRefused(branch);
    bindRelease(branch, "all");

    deployRelease(createProjector(branchVersion), DISCOUNT, createFee(3, false));
    assertRefused(compileRelease(createProjector(4), DISCOUNT, createFee(1, false)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"all", "handler/claim/pay"})
  void hotfixOfAHandlerThatHadChangedOnItsOwnBranchIsMergedWithoutAFlag(String target) {
    deployRelease(HANDLER, NO_DISCOUNT, createFee(1, false));
    deployRelease(HANDLER, "return 1;", createFee(1, false));
    logicVersion = 2;
    deployRelease(HANDLER, "return 1;", createFee(1, false));
    logicVersion = 1;
    bindRelease(compileRelease(HANDLER, "return 1;", createFee(2, false)), target);
    logicVersion = 2;
    deployRelease(HANDLER, "return 1;", createFee(2, false));

    assertRefused(compileRelease(HANDLER, DISCOUNT, createFee(1, false)));
  }

  @Test
  void hotfixThatLacksAHigherVersionsChangeIsNotCalledARevert() {
    deployRelease(HANDLER, NO_DISCOUNT, createFee(1, false));
    logicVersion = 2;
    deployRelease(HANDLER, "return 1;", createFee(1, false));
    logicVersion = 1;
    bindRelease(compileRelease(HANDLER, NO_DISCOUNT, createFee(2, false)), "all");
    logicVersion = 2;

    ReleaseManifest.Builder merge = compileRelease(HANDLER, NO_DISCOUNT, createFee(2, false));
    assertThatThrownBy(() -> model.startDeploy(merge))
        .hasMessageContaining("if it includes that change")
        .hasMessageNotContaining("revert");
  }

  @Test
  @KnownIssue(symptom = "Expecting code to raise a throwable")
  void fixThatRenamesItsMethodIsProtected() {
    assertRenamingFixIsProtected(/* isFromPreviousBuild= */ false);
  }

  @Test
  @KnownIssue(symptom = "Expecting code to raise a throwable")
  void previousBuildsFixThatRenamesItsMethodIsProtected() {
    assertRenamingFixIsProtected(/* isFromPreviousBuild= */ true);
  }

  private void assertRenamingFixIsProtected(boolean isFromPreviousBuild) {
    deployRelease(createCaller("computeRate", 1, 0), NO_DISCOUNT, NO_DISCOUNT);
    deployRelease(createCaller("findRate", 2, 0), NO_DISCOUNT, NO_DISCOUNT);
    if (isFromPreviousBuild) {
      removeMemberHistories();
    }

    ReleaseManifest.Builder branch =
        compileRelease(createCaller("computeRate", 1, 1), NO_DISCOUNT, NO_DISCOUNT);
    assertThatThrownBy(() -> model.startDeploy(branch))
        .hasMessageContainingAll("PayHandler.computeRate", "--bind");
    bindRelease(branch, "all");
    deployRelease(createCaller("computeRate", 1, 2), NO_DISCOUNT, NO_DISCOUNT);
  }

  @Test
  void renamingCanBeOmittedAndRepeatedAfterItsRollback() {
    deployRelease(createCaller("computeRate", 1, 0), NO_DISCOUNT, NO_DISCOUNT);
    deployRelease(createCaller("findRate", 2, 0), NO_DISCOUNT, NO_DISCOUNT);
    model.startRollback(0, false).completeJobs();
    deployRelease(createCaller("computeRate", 1, 1), NO_DISCOUNT, NO_DISCOUNT);
    deployRelease(createCaller("findRate", 2, 1), NO_DISCOUNT, NO_DISCOUNT);
  }

  @Test
  @KnownIssue(symptom = "Expecting code to raise a throwable")
  void hotfixThatRenamesItsMethodIsMergedWithoutAFlagAndThenProtected() {
    deployRelease(createCaller("computeRate", 1, 0), NO_DISCOUNT, NO_DISCOUNT);
    logicVersion = 2;
    deployRelease(createCaller("computeRate", 1, 0), NO_DISCOUNT, NO_DISCOUNT);
    logicVersion = 1;
    bindRelease(compileRelease(createCaller("findRate", 2, 0), NO_DISCOUNT, NO_DISCOUNT), "all");
    logicVersion = 2;
    deployRelease(createCaller("findRate", 2, 0), NO_DISCOUNT, NO_DISCOUNT);

    assertRefused(compileRelease(createCaller("computeRate", 1, 1), NO_DISCOUNT, NO_DISCOUNT));
  }

  private static String createCaller(String methodName, int rate, int surcharge) {
    return HANDLER
        .replace("new Filed(", "new Filed(%s() + %d + ".formatted(methodName, surcharge))
        .replace(
            "public Filed createFailureEvent",
            "long %s() { return %d; } public Filed createFailureEvent".formatted(methodName, rate));
  }

  private void removeMemberHistories() {
    // Release 0.4.0 has only the histories of whole fingerprints.
    model.state =
        model.state.toBuilder()
            .clearCodeHistories()
            .addAllCodeHistories(
                model.state.getCodeHistoriesList().stream()
                    .filter(history -> !history.getName().contains("members"))
                    .toList())
            .build();
  }

  private static String createProjector(int projectionVersion) {
    return PROJECTOR.replace("version = 1", "version = " + projectionVersion);
  }

  private void assertRefused(ReleaseManifest.Builder branch) {
    assertThatThrownBy(() -> model.startDeploy(branch))
        .hasMessageContainingAll("could lose a fix", "--bind");
  }

  private void bindRelease(ReleaseManifest.Builder release, String target) {
    String flag = target + "=" + Hashes.formatHex(release.getRelease());
    model.startDeploy(release, DeployOptions.newBuilder().addBinds(flag)).completeJobs();
  }

  private static String createFee(int factor, boolean isInLambda) {
    return (isInLambda
            ? "LongSupplier fee = () -> cents * %d; return fee.getAsLong();"
            : "return cents * %d;")
        .formatted(factor);
  }

  private void deployRelease(String code, String discount, String fee) {
    ReleaseManifest.Builder release = compileRelease(code, discount, fee);
    model.startDeploy(release).completeJobs();
    assertThat(model.state.getDeployment().getCurrentRelease()).isEqualTo(release.getRelease());
  }

  private ReleaseManifest.Builder compileRelease(String code, String discount, String fee) {
    Release release =
        Release.load(
            ReleaseCompiler.compileRelease(
                SOURCE
                        .replace("version = 1", "version = " + logicVersion)
                        .replace("DISCOUNT", discount)
                        .replace("FEE", fee)
                    + code));
    model.analyzedManifests.put(
        release.getId(), ReleaseChecks.createManifest(release, /* includesPermits= */ false));
    return ReleaseChecks.createManifest(release).toBuilder();
  }
}
