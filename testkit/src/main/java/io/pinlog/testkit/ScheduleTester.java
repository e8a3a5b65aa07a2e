package io.pinlog.testkit;

import io.pinlog.api.Schedules;
import io.pinlog.api.v1.PauseScheduleRequest;
import io.pinlog.api.v1.PutScheduleRequest;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleName;
import io.pinlog.api.v1.ScheduleRequest;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.api.v1.StoredSchedule;
import io.pinlog.api.v1.TriggerScheduleRequest;
import io.pinlog.engine.json.Codecs;
import java.time.Instant;

/**
 * The schedules of a {@link WorkflowTester}, whose {@code advanceTime} runs them. The methods are
 * those of the client's {@code ScheduleClient}. Not thread-safe.
 */
public final class ScheduleTester {
  private final MemorySchedules schedules;
  private final Codecs codecs;

  ScheduleTester(MemorySchedules schedules, Codecs codecs) {
    this.schedules = schedules;
    this.codecs = codecs;
  }

  /** Creates or replaces a schedule. */
  public ScheduleStatus putSchedule(Schedule schedule) {
    var request = PutScheduleRequest.newBuilder().setSchedule(schedule).setReplace(true);
    return schedules.applyRequest(ScheduleRequest.newBuilder().setPut(request).build());
  }

  /** Like {@link #putSchedule(Schedule)}, with an event object as the signal. */
  public ScheduleStatus putSchedule(Schedule schedule, Object signal) {
    return putSchedule(schedule.toBuilder().setSignal(codecs.encodeEvent(signal)).build());
  }

  public ScheduleStatus getSchedule(String streamType, String name) {
    ScheduleName key = Schedules.createName(streamType, name);
    StoredSchedule stored = schedules.findSchedule(key);
    if (!stored.hasStatus()) {
      throw Schedules.createNotFoundException(key);
    }
    return stored.getStatus();
  }

  public ScheduleStatus pauseSchedule(String streamType, String name) {
    var request =
        PauseScheduleRequest.newBuilder().setSchedule(Schedules.createName(streamType, name));
    return schedules.applyRequest(ScheduleRequest.newBuilder().setPause(request).build());
  }

  public ScheduleStatus resumeSchedule(String streamType, String name) {
    return schedules.applyRequest(
        ScheduleRequest.newBuilder().setResume(Schedules.createName(streamType, name)).build());
  }

  public ScheduleStatus triggerSchedule(String streamType, String name, Instant time) {
    var request =
        TriggerScheduleRequest.newBuilder()
            .setSchedule(Schedules.createName(streamType, name))
            .setTimeMs(time.toEpochMilli());
    return schedules.applyRequest(ScheduleRequest.newBuilder().setTrigger(request).build());
  }

  public void deleteSchedule(String streamType, String name) {
    schedules.applyRequest(
        ScheduleRequest.newBuilder().setDelete(Schedules.createName(streamType, name)).build());
  }
}
