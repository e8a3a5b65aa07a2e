package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.Hashes;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.testkit.ReleaseCompiler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void changeCanBeRepeatedAfterItsRollbackOrADeliberateRevert() {
    deployRelease(HANDLER, NO_DISCOUNT, createFee(1, false));
    deployRelease(HANDLER, NO_DISCOUNT, createFee(2, false));
    model.startRollback(0, false).completeJobs();
    deployRelease(HANDLER, "return 1;", createFee(1, false));
    deployRelease(HANDLER, "return 2;", createFee(2, false));

    ReleaseManifest.Builder revert = compileRelease(HANDLER, "return 3;", createFee(1, false));
    String flag = "all=" + Hashes.formatHex(revert.getRelease());
    model.startDeploy(revert, DeployOptions.newBuilder().addBinds(flag)).completeJobs();
    deployRelease(HANDLER, "return 4;", createFee(2, false));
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
                SOURCE.replace("DISCOUNT", discount).replace("FEE", fee) + code));
    model.analyzedManifests.put(
        release.getId(), ReleaseChecks.createManifest(release, /* includesPermits= */ false));
    return ReleaseChecks.createManifest(release).toBuilder();
  }
}
