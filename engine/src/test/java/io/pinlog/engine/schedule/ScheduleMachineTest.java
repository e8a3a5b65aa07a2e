package io.pinlog.engine.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.Failures;
import io.pinlog.api.Outcomes;
import io.pinlog.api.Schedules;
import io.pinlog.api.v1.AbandonedCallStatus;
import io.pinlog.api.v1.CancelWorkflowRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.MissedRunRule;
import io.pinlog.api.v1.OverlapRule;
import io.pinlog.api.v1.PauseScheduleRequest;
import io.pinlog.api.v1.PutScheduleRequest;
import io.pinlog.api.v1.ScheduleName;
import io.pinlog.api.v1.ScheduleRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StoredSchedule;
import io.pinlog.api.v1.TriggerScheduleRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules for overlap and missed runs, on an hourly schedule. Hours count from its creation. */
class ScheduleMachineTest implements ScheduleMachine.Host {
  private static final long START_MS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
  private static final long HOUR_MS = 3_600_000;

  private final List<Long> startedHours = new ArrayList<>();
  private final Map<String, Long> closeTimesMs = new HashMap<>();
  private StoredSchedule stored = StoredSchedule.getDefaultInstance();
  private long timeMs = START_MS;
  private long runDurationMs;
  private @Nullable Failure failure;
  private @Nullable Failure cancellationFailure;
  private long generation = 1;
  private int callCount;
  private AbandonedCallStatus callStatus = AbandonedCallStatus.ABANDONED_CALL_STUCK;

  @ParameterizedTest
  @CsvSource({
    "SKIP, 1 4 7, 4",
    "BUFFER_ONE, 1 2 4, 3",
    "BUFFER_ALL, 1 2 3, 0",
    "ALLOW, 1 2 3 4 5 6 7, 0",
    "TERMINATE, 1 2 3 4 5 6 7, 0",
    "REQUEST_CANCEL, 1 3 5, 3"
  })
  void overlapRuleDecidesWhileARunIsOpen(
      String rule, String expectedHours, long expectedSkippedCount) {
    runDurationMs = HOUR_MS * 22 / 10;
    createSchedule(rule, "LATEST");
    runUntil(7.1);
    assertThat(formatStartedHours()).isEqualTo(expectedHours);
    assertThat(stored.getStatus().getSkippedCount()).isEqualTo(expectedSkippedCount);
    assertThat(
            stored.getStatus().getStartedCount()
                + stored.getStatus().getSkippedCount()
                + stored.getStatus().getWaitingTimesMsCount())
        .isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({
    "LATEST, 4.5, 1 4 5, 2",
    "LATEST, 4.01, 1 4 5, 2",
    "SKIP, 4.5, 1 5, 3",
    "SKIP, 4.01, 1 4 5, 2",
    "ALL, 4.5, 1 2 3 4 5, 0"
  })
  void missedRunRuleDecidesAfterAnOutage(
      String rule, double endHour, String expectedHours, long expectedMissedCount) {
    createSchedule("BUFFER_ALL", rule);
    runUntil(1.5);
    timeMs = toTimeMs(endHour);
    runUntil(5.5);
    assertThat(formatStartedHours()).isEqualTo(expectedHours);
    assertThat(stored.getStatus().getMissedCount()).isEqualTo(expectedMissedCount);
  }

  @Test
  void longOutageLosesNoRunUnderTheRuleAll() {
    createSchedule("BUFFER_ALL", "ALL");
    timeMs = toTimeMs(2_500.1);
    runUntil(2_500.9);
    assertThat(startedHours).isEqualTo(LongStream.rangeClosed(1, 2_500).boxed().toList());
  }

  @Test
  void longOutageKeepsTheLatestRun() {
    createSchedule("SKIP", "LATEST");
    timeMs = toTimeMs(500_000.5);
    runUntil(500_000.6);
    assertThat(startedHours).containsExactly(500_000L);
  }

  @Test
  void pauseHasOnlyTriggeredRunsAndNoTimeRunsTwice() {
    createSchedule("SKIP", "LATEST");
    runUntil(1.5);
    ScheduleName name = Schedules.createName("job", "hourly");
    applyRequest(
        ScheduleRequest.newBuilder().setPause(PauseScheduleRequest.newBuilder().setSchedule(name)));
    runUntil(4.5);
    for (int hour : List.of(3, 3, 1)) {
      applyRequest(
          ScheduleRequest.newBuilder()
              .setTrigger(
                  TriggerScheduleRequest.newBuilder().setSchedule(name).setTimeMs(toTimeMs(hour))));
      runUntil(4.5);
    }
    applyRequest(ScheduleRequest.newBuilder().setResume(name));
    runUntil(5.5);
    // The clock steps back.
    timeMs = toTimeMs(3.5);
    runUntil(6.5);
    assertThat(formatStartedHours()).isEqualTo("1 3 5 6");
    assertThat(stored.getStatus().getMissedCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 1_500})
  void pauseKeepsTheTimesThatWereDueBeforeIt(int dueCount) {
    createSchedule("BUFFER_ALL", "ALL");
    failure = Failures.createFailure(ErrorCode.LOGIC_FAILED, "bug");
    runUntil(1.5);
    ScheduleName name = Schedules.createName("job", "hourly");
    var pause = PauseScheduleRequest.newBuilder().setSchedule(name);
    // The stuck start keeps the schedule from reaching the later times.
    for (int hour : List.of(dueCount, dueCount + 4)) {
      timeMs = toTimeMs(hour + 0.5);
      applyRequest(ScheduleRequest.newBuilder().setPause(pause));
      timeMs = toTimeMs(hour + 3.5);
      applyRequest(ScheduleRequest.newBuilder().setResume(name));
    }
    failure = null;
    runUntil(dueCount + 8.5);

    assertThat(startedHours)
        .isEqualTo(
            LongStream.concat(
                    LongStream.rangeClosed(1, dueCount), LongStream.of(dueCount + 4, dueCount + 8))
                .boxed()
                .toList());
    assertThat(stored.getEarlierTimesList()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"ALL, 1 2 3 4 5 6 8, 0", "LATEST, 1 5 6 8, 3", "SKIP, 1 6 8, 4"})
  void replacementKeepsTheTimesThatWereDueBeforeIt(
      String rule, String expectedHours, long expectedMissedCount) {
    createSchedule("BUFFER_ALL", rule);
    runUntil(1.5);
    timeMs = toTimeMs(5.5);
    var request = PutScheduleRequest.newBuilder().setReplace(true);
    request.setSchedule(stored.getStatus().getSchedule().toBuilder().setCron("0 */2 * * *"));
    applyRequest(ScheduleRequest.newBuilder().setPut(request));
    runUntil(8.5);

    assertThat(formatStartedHours()).isEqualTo(expectedHours);
    assertThat(stored.getStatus().getMissedCount()).isEqualTo(expectedMissedCount);
  }

  @Test
  void triggerOfAnOldRunCancelsAndCountsNothing() {
    runDurationMs = 100 * HOUR_MS;
    createSchedule("TERMINATE", "LATEST");
    runUntil(23.5);
    StoredSchedule expected = stored;
    var trigger =
        TriggerScheduleRequest.newBuilder()
            .setSchedule(Schedules.createName("job", "hourly"))
            .setTimeMs(toTimeMs(1));
    applyRequest(ScheduleRequest.newBuilder().setTrigger(trigger));
    runUntil(23.6);

    assertThat(stored).isEqualTo(expected);
    assertThat(isOpen(stored.getOpenStreamId())).isTrue();
  }

  @Test
  void replacementCanPauseButNeverResumes() {
    createSchedule("SKIP", "LATEST");
    var request =
        PutScheduleRequest.newBuilder()
            .setSchedule(stored.getStatus().getSchedule())
            .setReplace(true);
    applyRequest(ScheduleRequest.newBuilder().setPut(request.setPaused(true)));
    request.setPaused(false).getScheduleBuilder().setCron("* * * * *");
    applyRequest(ScheduleRequest.newBuilder().setPut(request));
    runUntil(2);
    assertThat(startedHours).isEmpty();
  }

  @Test
  void failedStartWaitsForAFixAndARefusedOneEnds() {
    createSchedule("SKIP", "LATEST");
    failure = Failures.createFailure(ErrorCode.LOGIC_FAILED, "bug");
    runUntil(3.5);
    assertThat(stored.getStatus().getProblem()).contains("job/hourly-2030-01-01T01:00:00Z", "bug");
    failure = null;
    runUntil(3.6);
    failure = Outcomes.markFinal(Failures.createFailure(ErrorCode.REJECTED, "holiday"));
    runUntil(4.5);
    assertThat(formatStartedHours()).isEqualTo("1 3");
    assertThat(stored.getStatus().getRecentRuns(2).getFailure().getMessage()).isEqualTo("holiday");
    assertThat(stored.getStatus().getProblem()).isEmpty();
    var trigger =
        TriggerScheduleRequest.newBuilder()
            .setSchedule(Schedules.createName("job", "hourly"))
            .setTimeMs(toTimeMs(4));
    assertThatThrownBy(() -> applyRequest(ScheduleRequest.newBuilder().setTrigger(trigger)))
        .hasMessageContainingAll("trigger another second", "holiday");
  }

  @ParameterizedTest
  @CsvSource({
    "start, deploy",
    "start, resume",
    "start, replace",
    "cancel, deploy",
    "cancel, resume"
  })
  void abandonedCallIsRepeatedAtOnceAfterAChange(String call, String change) {
    runDurationMs = 100 * HOUR_MS;
    createSchedule(call.equals("start") ? "ALLOW" : "REQUEST_CANCEL", "LATEST");
    runUntil(1.5);
    callCount = 0;
    failure =
        Failures.createFailure(ErrorCode.LOGIC_FAILED, "a regular expression").toBuilder()
            .setReason("CALL_ABANDONED")
            .build();
    cancellationFailure = failure;
    runUntil(2.03);
    assertThat(callCount).isOne();
    assertThat(stored.getStatus().getProblem()).contains("after a deploy", "a regular expression");

    ScheduleName name = Schedules.createName("job", "hourly");
    switch (change) {
      case "deploy" -> generation++;
      case "resume" -> {
        var pause = PauseScheduleRequest.newBuilder().setSchedule(name);
        applyRequest(ScheduleRequest.newBuilder().setPause(pause));
        applyRequest(ScheduleRequest.newBuilder().setResume(name));
      }
      default -> {
        var request = PutScheduleRequest.newBuilder().setReplace(true);
        request.setSchedule(stored.getStatus().getSchedule());
        request.getScheduleBuilder().getSignalBuilder().setType("Fixed");
        applyRequest(ScheduleRequest.newBuilder().setPut(request));
      }
    }
    runUntil(2.031);
    assertThat(callCount).isEqualTo(2);

    failure = null;
    closeTimesMs.clear();
    generation++;
    runUntil(2.04);
    assertThat(startedHours).hasSizeGreaterThan(1);
    assertThat(stored.hasAbandonedCall()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALLOW", "REQUEST_CANCEL"})
  void stuckCallIsRepeatedWithAGrowingBackoff(String overlap) {
    abandonSecondRun(overlap);
    // The backoffs are 2, 8, 32, 128 and 512 minutes, and then 24 hours.
    int expectedCount = 1;
    for (int minute : List.of(2, 10, 42, 170, 682, 2_122, 3_562)) {
      // The restarted worker does not know the call.
      callStatus = AbandonedCallStatus.ABANDONED_CALL_NONE;
      runUntil(2 + (minute - 0.5) / 60);
      assertThat(callCount).isEqualTo(expectedCount);
      callStatus = AbandonedCallStatus.ABANDONED_CALL_STUCK;
      runUntil(2 + (minute + 1.5) / 60);
      assertThat(callCount).isEqualTo(++expectedCount);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALLOW", "REQUEST_CANCEL"})
  void abandonedCallIsRepeatedOnceItHasEnded(String overlap) {
    callStatus = AbandonedCallStatus.ABANDONED_CALL_RUNNING;
    abandonSecondRun(overlap);
    failure = null;
    cancellationFailure = null;
    runUntil(2.02);
    assertThat(callCount).isOne();

    callStatus = AbandonedCallStatus.ABANDONED_CALL_NONE;
    runUntil(2.021);
    assertThat(callCount).isGreaterThan(1);
    assertThat(stored.hasAbandonedCall()).isFalse();
  }

  private void abandonSecondRun(String overlap) {
    runDurationMs = 100 * HOUR_MS;
    createSchedule(overlap, "LATEST");
    runUntil(1.5);
    callCount = 0;
    failure =
        Failures.createFailure(ErrorCode.LOGIC_FAILED, "a JDK method").toBuilder()
            .setReason(Failures.ABANDONED_REASON)
            .build();
    cancellationFailure = failure;
    runUntil(2.01);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "x"})
  void storedProblemEqualsTheComputedOne(String prefix) throws Exception {
    createSchedule("SKIP", "LATEST");
    failure = Failures.createFailure(ErrorCode.LOGIC_FAILED, prefix + "\uD83D\uDE00".repeat(600));
    runUntil(1.5);
    assertThat(StoredSchedule.parseFrom(stored.toByteString())).isEqualTo(stored);

    failure = Outcomes.markFinal(failure);
    runUntil(1.6);
    assertThat(stored.getStatus().getRefusedCount()).isOne();
    assertThat(StoredSchedule.parseFrom(stored.toByteString())).isEqualTo(stored);
  }

  @Test
  void replacementRepairsAStuckRunAfterTheEndTime() {
    createSchedule("SKIP", "LATEST");
    var request = PutScheduleRequest.newBuilder().setReplace(true);
    request.setSchedule(stored.getStatus().getSchedule().toBuilder().setEndTimeMs(toTimeMs(1)));
    applyRequest(ScheduleRequest.newBuilder().setPut(request));
    failure = Failures.createFailure(ErrorCode.LOGIC_FAILED, "bug");
    runUntil(1.5);
    request.getScheduleBuilder().getSignalBuilder().setType("Fixed");
    applyRequest(ScheduleRequest.newBuilder().setPut(request));
    failure = null;
    runUntil(3);

    assertThat(formatStartedHours()).isEqualTo("1");
  }

  /** The backup has three runs as started, and lacks the close of the first two. */
  @ParameterizedTest
  @CsvSource({
    "TERMINATE, 1, 0, 3",
    "TERMINATE, 1, 1, 1 3",
    "TERMINATE, 1.5, 0, 1 3",
    "TERMINATE, -1, 0, 1 2 3",
    "ALLOW, 1, 0, 1 2 3"
  })
  void restoreClosesOnlyTheRunsThatTheRuleHasClosed(
      String rule, double ruleSinceHour, int resetHour, String expectedOpenHours) {
    runDurationMs = 100 * HOUR_MS;
    createSchedule(rule, "LATEST");
    runUntil(3.5);
    closeTimesMs.clear();
    startedHours.clear();
    var schedule = stored.getStatus().getSchedule();

    ScheduleMachine.confirmRecentRuns(
        stored.toBuilder()
            .setOverlapSinceMs(ruleSinceHour < 0 ? 0 : toTimeMs(ruleSinceHour))
            .build(),
        this,
        Schedules.createStreamId(schedule, toTimeMs(resetHour))::equals);

    startedHours.removeIf(
        hour -> !isOpen(Schedules.createStreamId(schedule, START_MS + hour * HOUR_MS)));
    assertThat(formatStartedHours()).isEqualTo(expectedOpenHours);
  }

  private void createSchedule(String overlap, String missedRuns) {
    var request = ScheduleRequest.newBuilder();
    request
        .getPutBuilder()
        .getScheduleBuilder()
        .setStreamType("job")
        .setName("hourly")
        .setCron("@hourly")
        .setOverlap(Schedules.parseRule(OverlapRule.class, overlap))
        .setMissedRuns(Schedules.parseRule(MissedRunRule.class, missedRuns))
        .getSignalBuilder()
        .setType("Start");
    applyRequest(request);
  }

  private void applyRequest(ScheduleRequest.Builder request) {
    stored = ScheduleEdits.applyRequest(stored, request.build(), timeMs);
  }

  private void runUntil(double hour) {
    for (long wakeupMs = ScheduleMachine.getFirstStepTime(stored); wakeupMs <= toTimeMs(hour); ) {
      timeMs = Math.max(timeMs, wakeupMs);
      ScheduleMachine.Step step = ScheduleMachine.runStep(stored, this);
      stored = step.next();
      wakeupMs = step.wakeupTimeMs();
    }
    timeMs = toTimeMs(hour);
  }

  private static long toTimeMs(double hour) {
    return START_MS + Math.round(hour * HOUR_MS);
  }

  private String formatStartedHours() {
    return startedHours.stream().map(String::valueOf).collect(Collectors.joining(" "));
  }

  @Override
  public long getTimeMs() {
    return timeMs;
  }

  @Override
  public boolean isOpen(String streamId) {
    return timeMs < closeTimesMs.getOrDefault(streamId, 0L);
  }

  @Override
  public long getGeneration(String streamId) {
    return generation;
  }

  @Override
  public AbandonedCallStatus getAbandonedCallStatus(String streamId) {
    return callStatus;
  }

  @Override
  public boolean hasOutcome(SignalRequest signal) {
    return closeTimesMs.containsKey(signal.getStreamId());
  }

  @Override
  public Optional<Failure> sendSignal(SignalRequest signal) {
    callCount++;
    if (failure == null) {
      Instant time = Instant.parse(signal.getStreamId().substring("job/hourly-".length()));
      startedHours.add((time.toEpochMilli() - START_MS) / HOUR_MS);
      closeTimesMs.put(signal.getStreamId(), timeMs + runDurationMs);
    }
    return Optional.ofNullable(failure);
  }

  /** The logic ignores a request. */
  @Override
  public Optional<Failure> cancelWorkflow(CancelWorkflowRequest request, boolean terminates) {
    callCount++;
    if (terminates) {
      closeTimesMs.put(request.getStreamId(), timeMs);
    }
    return Optional.ofNullable(cancellationFailure);
  }
}
