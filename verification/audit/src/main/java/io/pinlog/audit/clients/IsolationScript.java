package io.pinlog.audit.clients;

import com.google.common.base.Splitter;
import io.pinlog.api.PinlogException;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Probe;
import io.pinlog.testkit.ReleaseCompiler;
import io.pinlog.testsupport.isolation.IsolationTrial;
import io.pinlog.testsupport.isolation.TenantFault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs faulty applications beside a healthy one. No node fails meanwhile, so every delay is theirs.
 */
public final class IsolationScript {
  private static final Logger LOG = LoggerFactory.getLogger(IsolationScript.class);
  private static final Duration FAULT_DURATION = Duration.ofSeconds(6);
  private static final int SIZE_PERCENT = 20;

  private IsolationScript() {}

  public static void recordTrials(String addresses, Path outputDirectory, AuditRecord record)
      throws IOException {
    IsolationTrial trial =
        new IsolationTrial(
            Splitter.on(',').splitToList(addresses),
            outputDirectory,
            ReleaseCompiler::compileRelease,
            SIZE_PERCENT,
            IsolationTrial.DEFAULT_WARM_UP_SECONDS);
    for (TenantFault fault : TenantFault.values()) {
      try {
        IsolationTrial.Result result = trial.runFault(fault, FAULT_DURATION);
        LOG.info("{}: {}", fault, result);
        record.addProbe(
            Check.OTHER_STEPS_ARE_ON_TIME,
            fault.name(),
            Probe.OK,
            result.appliedOnce() && result.maxStepMs() <= IsolationTrial.MAX_STEP_MS
                ? Probe.OK
                : result);
        record.addProbe(
            Check.OTHER_TIMERS_ARE_ON_TIME,
            fault.name(),
            Probe.OK,
            result.maxTimerDelayMs() <= IsolationTrial.MAX_TIMER_DELAY_MS ? Probe.OK : result);
        record.addProbe(
            Check.FAULTY_CODE_IS_REPLACED,
            fault.name(),
            Probe.OK,
            result.faultEvidenceCount() > 0 ? Probe.OK : result);
      } catch (PinlogException e) {
        record.addProbe(Check.FAULTY_CODE_IS_REPLACED, fault.name(), Probe.OK, e);
      }
    }
  }
}
