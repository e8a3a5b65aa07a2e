package io.pinlog.benchmarks.faults;

import com.google.common.base.CaseFormat;
import com.google.common.base.Splitter;
import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.load.Violations;
import io.pinlog.testkit.ReleaseCompiler;
import io.pinlog.testsupport.isolation.IsolationTrial;
import io.pinlog.testsupport.isolation.TenantFault;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures promise P13. Each fault gets a new local cluster. */
@Command(
    name = "isolation",
    description = "Measures one application's steps and timers while another misbehaves.")
public final class IsolationScenario extends Scenario {
  @Option(names = "--faults", split = ",", description = "What the other application does.")
  private List<TenantFault> faults = List.of(TenantFault.values());

  @Option(
      names = "--seconds",
      description = "The duration of each fault before its fix is deployed.")
  private int faultSeconds = 300;

  @Option(names = "--size-percent", description = "Scales the faulty application's load.")
  private int sizePercent = 100;

  @Option(
      names = "--small-jvms",
      description = "Start the nodes as `pinlog cluster start` does on few cores.")
  private boolean smallJvms;

  @Option(
      names = "--warm-up-seconds",
      description = "How long the healthy application runs alone before each fault.")
  private int warmUpSeconds = IsolationTrial.DEFAULT_WARM_UP_SECONDS;

  private int faultIndex;

  public IsolationScenario() {
    super("1g");
  }

  @Override
  protected void configureCluster(LocalClusterOptions options) {
    options.setSmallJvms(smallJvms);
  }

  @Override
  protected long executeRuns(Map<String, Object> results) throws Exception {
    long acknowledgedCount = 0;
    for (faultIndex = 0; faultIndex < faults.size(); faultIndex++) {
      acknowledgedCount += runOnCluster(results);
    }
    return acknowledgedCount;
  }

  @Override
  protected long runScenario(ScenarioRun run) throws IOException {
    TenantFault fault = faults.get(faultIndex);
    IsolationTrial.Result result =
        new IsolationTrial(
                Splitter.on(',').splitToList(run.addresses()),
                run.directory(),
                ReleaseCompiler::compileRelease,
                sizePercent,
                warmUpSeconds)
            .runFault(fault, Duration.ofSeconds(faultSeconds));
    String description = fault + ": " + result;
    LOG.info(description);
    run.putResult(CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, fault.name()), result);
    if (result.maxStepMs() > IsolationTrial.MAX_STEP_MS
        || result.maxTimerDelayMs() > IsolationTrial.MAX_TIMER_DELAY_MS) {
      run.violations().addViolation(Violations.Kind.LATE, description);
    }
    if (!result.appliedOnce()) {
      run.violations().addViolation(Violations.Kind.WRONG_STATE, description);
    }
    if (result.faultEvidenceCount() == 0) {
      run.violations().addViolation(Violations.Kind.FAILED, description);
    }
    return result.stepCount();
  }
}
