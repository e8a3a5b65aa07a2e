package io.pinlog.worker.schedule;

import io.pinlog.api.Deployments;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.schedule.ScheduleEdits;
import io.pinlog.worker.logic.InputConversion;
import io.pinlog.worker.logic.LogicRunner;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ReleaseCache;

/** Tries a schedule's signal on a new workflow, and stores nothing. Thread-safe. */
public record StartSignalCheck(ReleaseCache releases, LogicWatchdog watchdog) {
  /** Throws {@code INVALID_ARGUMENT} unless the signal can start a workflow. It blocks. */
  void checkSignal(Deployment deployment, Schedule schedule, long timeMs) {
    SignalRequest signal = ScheduleEdits.createSignal(schedule, timeMs / 1_000 * 1_000);
    VersionAssignment assignment =
        Deployments.findStartAssignment(
            deployment, schedule.getStreamType(), Slots.computeSlot(signal.getStreamId()));
    if (assignment == null) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "Schedule %s: expected a version of %s that starts workflows, found none"
              .formatted(schedule.getName(), schedule.getStreamType()));
    }
    WorkflowInstance instance =
        releases
            .getRelease(assignment.getRelease())
            .getWorkflow(schedule.getStreamType(), assignment.getLogicVersion())
            .getVariant(EngineVersions.getVersion(assignment))
            .createInstance(signal.getStreamId());
    StepResult result =
        watchdog.runCalls(
            runner -> {
              StreamRecord input =
                  InputConversion.convertInput(
                      Inputs.createSignal(signal, timeMs),
                      instance,
                      null,
                      deployment,
                      releases,
                      runner);
              return runner.runLogic(
                  new LogicRunner.CallKey(LogicRunner.CallKind.STEP, assignment.getRelease()),
                  () -> instance.executeInput(input));
            });
    if (result instanceof StepResult.Refused refused) {
      ScheduleEdits.checkTrialFailure(schedule, refused.failure());
    }
  }
}
