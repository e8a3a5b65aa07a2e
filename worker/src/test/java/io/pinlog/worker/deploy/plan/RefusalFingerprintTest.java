package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.testkit.ReleaseCompiler;
import org.junit.jupiter.api.Test;

/** Deploys that change only a class that {@code SignalRefusal.findSignal} instantiates. */
class RefusalFingerprintTest {
  private final ApplicationModel model = new ApplicationModel();

  @Test
  void onlyAChangeOfAReachableMethodNeedsATakeover() {
    model.startDeploy(compileRelease(2, 2)).completeJobs();
    model.startDeploy(compileRelease(2, 3)).completeJobs();

    assertThatThrownBy(() -> model.startDeploy(compileRelease(3, 3)))
        .hasMessageContaining("--takeover");
    assertTakeover(compileRelease(3, 3));
  }

  @Test
  void rampOfADeployedReleaseReplacesNoRefusalCodeWithoutATakeover() {
    ReleaseManifest.Builder ramping = compileRelease(3, 2);
    ramping.getLogicBuilder(0).setLogicVersion(2);
    ramping.addLogic(ramping.getLogic(0).toBuilder().setLogicVersion(3));
    ramping.addEffectsBuilder().setName("pay").setStreamType(ramping.getLogic(0).getStreamType());
    ReleaseManifest.Builder fixed = compileRelease(4, 2);
    fixed.getLogicBuilder(0).setLogicVersion(3);
    DeployOptions ramp = DeployOptions.newBuilder().setRampPercent(10).build();
    model.startDeploy(compileRelease(2, 2)).completeJobs();
    model.startDeploy(ramping, ramp.toBuilder()).completeJobs();
    model.startDeploy(fixed, ramp.toBuilder().setTakeover(true)).completeJobs();

    assertThatThrownBy(() -> model.startDeploy(ramping, ramp.toBuilder()))
        .hasMessageContainingAll("version 3", "--takeover");
  }

  private void assertTakeover(ReleaseManifest.Builder release) {
    model.startTakeover(release).completeJobs();
    assertThat(model.getStreamType().getVersions(0).getRelease()).isEqualTo(release.getRelease());
  }

  private static ReleaseManifest.Builder compileRelease(int refundFactor, int unusedFactor) {
    String source =
        """
      import io.pinlog.sdk.*;
      record Filed(long cents) {}
      record Credit(long cents) {
        long computeRefund() { return cents * %s; }
        long computeUnusedFee() { return cents * %s; }
      }
      @Workflow(type = "claim", application = "freight", version = 1, startsOn = Filed.class)
      class ClaimLogic implements Logic<Filed, Filed>, RefusalHandler<Filed> {
        public Filed applyEvent(Filed state, Filed event, Context context) { return event; }
        public Filed createRefusalEvent(SignalRefusal refusal) {
          return new Filed(refusal.findSignal(Credit.class).orElseThrow().computeRefund());
        }
      }
      """
            .formatted(refundFactor, unusedFactor);
    byte[] jar = ReleaseCompiler.compileRelease(source);
    return ReleaseChecks.createManifest(Release.load(jar)).toBuilder();
  }
}
