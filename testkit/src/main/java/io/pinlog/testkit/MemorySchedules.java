package io.pinlog.testkit;

import io.pinlog.api.Outcomes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Schedules;
import io.pinlog.api.v1.AbandonedCallStatus;
import io.pinlog.api.v1.CancelWorkflowRequest;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleName;
import io.pinlog.api.v1.ScheduleRequest;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StoredSchedule;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.StateChanges;
import io.pinlog.engine.schedule.ScheduleEdits;
import io.pinlog.engine.schedule.ScheduleMachine;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Connects {@link ScheduleMachine} to the streams of a {@link WorkflowTester}. Not thread-safe. */
final class MemorySchedules implements ScheduleMachine.Host {
  private final MemoryTasks tasks;
  private final MemoryTasks.Streams streams;
  private final Map<ScheduleName, ScheduleMachine.Step> schedules = new LinkedHashMap<>();

  MemorySchedules(MemoryTasks tasks, MemoryTasks.Streams streams) {
    this.tasks = tasks;
    this.streams = streams;
  }

  ScheduleStatus applyRequest(ScheduleRequest request) {
    Schedules.validateRequest(request);
    ScheduleName name = Schedules.getName(request);
    StoredSchedule next = ScheduleEdits.applyRequest(findSchedule(name), request, getTimeMs());
    if (request.hasPut()) {
      checkSignal(next.getStatus().getSchedule());
    }
    if (next.hasStatus()) {
      schedules.put(name, new ScheduleMachine.Step(next, ScheduleMachine.getFirstStepTime(next)));
    } else {
      schedules.remove(name);
    }
    return next.getStatus();
  }

  /** The result has no status if there is no such schedule. */
  StoredSchedule findSchedule(ScheduleName name) {
    ScheduleMachine.Step last = schedules.get(name);
    return last == null ? StoredSchedule.getDefaultInstance() : last.next();
  }

  private void checkSignal(Schedule schedule) {
    // No run has the time 0.
    SignalRequest signal = ScheduleEdits.createSignal(schedule, 0);
    try {
      streams.executeInput(signal.getStreamId(), Inputs.createSignal(signal, getTimeMs()));
    } catch (PinlogException e) {
      ScheduleEdits.checkTrialFailure(schedule, e.getFailure());
    }
  }

  /** Runs each task and each step of a schedule at its time. At one instant, tasks go first. */
  void advanceTime(long durationMs) {
    long endMs = Math.addExact(getTimeMs(), durationMs);
    while (true) {
      Map.Entry<ScheduleName, ScheduleMachine.Step> next =
          schedules.entrySet().stream()
              .min(Comparator.comparingLong(entry -> entry.getValue().wakeupTimeMs()))
              .filter(entry -> entry.getValue().wakeupTimeMs() <= endMs)
              .orElse(null);
      if (next == null) {
        tasks.advanceTime(endMs - getTimeMs());
        return;
      }
      tasks.advanceTime(Math.max(0, next.getValue().wakeupTimeMs() - getTimeMs()));
      next.setValue(ScheduleMachine.runStep(next.getValue().next(), this));
    }
  }

  @Override
  public long getTimeMs() {
    return tasks.getTimeMs();
  }

  @Override
  public boolean isOpen(String streamId) {
    return streams.getInstance(streamId).getStatus() == StreamStatus.STREAM_OPEN;
  }

  /** The tester abandons no call, so no generation matters. */
  @Override
  public long getGeneration(String streamId) {
    return 0;
  }

  @Override
  public AbandonedCallStatus getAbandonedCallStatus(String streamId) {
    return AbandonedCallStatus.ABANDONED_CALL_NONE;
  }

  @Override
  public boolean hasOutcome(SignalRequest signal) {
    return hasRequest(signal.getStreamId(), signal.getRequestId());
  }

  private boolean hasRequest(String streamId, String requestId) {
    return streams.getHistory(streamId).stream()
        .anyMatch(record -> record.getRequestId().equals(requestId));
  }

  @Override
  public Optional<Failure> sendSignal(SignalRequest signal) {
    return applyInput(signal.getStreamId(), Inputs.createSignal(signal, getTimeMs()));
  }

  @Override
  public Optional<Failure> cancelWorkflow(CancelWorkflowRequest request, boolean terminates) {
    String streamId = request.getStreamId();
    return applyInput(
        streamId,
        terminates
            ? Inputs.createCancellation(request.getRequestId(), request.getReason(), getTimeMs())
                .toBuilder()
                .setPreviousState(StateChanges.encodePreviousState(streams.getInstance(streamId)))
                .build()
            : Inputs.createCancellationRequest(
                request.getRequestId(), request.getReason(), getTimeMs()));
  }

  /** A fault of the release reaches the test. */
  private Optional<Failure> applyInput(String streamId, StreamRecord input) {
    if (hasRequest(streamId, input.getRequestId())) {
      return Optional.empty();
    }
    try {
      streams.commitStep(tasks.executeSignal(streamId, input));
      return Optional.empty();
    } catch (PinlogException e) {
      if (!Outcomes.isStoredRefusal(e.getCode())) {
        throw e;
      }
      return Optional.of(Outcomes.markFinal(e.getFailure()));
    }
  }
}
