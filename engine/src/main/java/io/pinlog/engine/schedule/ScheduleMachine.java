package io.pinlog.engine.schedule;

import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Schedules;
import io.pinlog.api.v1.AbandonedCall;
import io.pinlog.api.v1.AbandonedCallStatus;
import io.pinlog.api.v1.CancelWorkflowRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.MissedRunRule;
import io.pinlog.api.v1.OverlapRule;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleRun;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.api.v1.ScheduleStatusOrBuilder;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StoredSchedule;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Takes a schedule one step further, for the worker and the test kit alike. The caller stores the
 * result only if the schedule has not changed since.
 *
 * <pre>
 * due      --the missed-run rule, then the overlap rule--> waiting, or counted as missed or skipped
 * waiting  --the previous workflow has closed------------> starting
 * starting --the signal is accepted or finally refused---> a recent run
 * </pre>
 *
 * <p>A signal is sent only for a run that is stored as starting, and its request ID makes it count
 * once. So a former owner starts nothing that the current one would not.
 */
public final class ScheduleMachine {
  /** The wakeup time of a schedule that has nothing left to do. */
  public static final long NEVER = ScheduleTimes.NEVER;

  static final int MAX_WAITING_COUNT = 1_000;

  private static final int MAX_RECENT_COUNT = 20;
  private static final int MAX_COUNTED_MISSES = 10_000;
  private static final int MAX_MESSAGE_LENGTH = 500;

  /**
   * So the recent runs cover two seconds, which a backup's cut of the partitions must not exceed.
   */
  private static final long MIN_DELAY_MS = 100;

  private static final long MAX_DELAY_MS = 10_000;

  /** A worker reports a stuck call for more than 1 s before its restart. */
  private static final long ABANDONED_CALL_POLL_MS = 250;

  private static final long MIN_ABANDONMENT_BACKOFF_MS = 2 * 60_000;
  private static final long MAX_ABANDONMENT_BACKOFF_MS = 24 * 3_600_000;
  private static final int ABANDONMENT_BACKOFF_FACTOR = 4;

  /** The workflows of a schedule. Any method may block. */
  public interface Host {
    long getTimeMs();

    boolean isOpen(String streamId);

    /** Returns the generation of the deployment that would execute a step of the workflow. */
    long getGeneration(String streamId);

    /** Asks the workflow's worker. Returns {@code ABANDONED_CALL_RUNNING} without an answer. */
    AbandonedCallStatus getAbandonedCallStatus(String streamId);

    /**
     * Returns whether the workflow has accepted or finally refused {@code signal}, or is deleted.
     */
    boolean hasOutcome(SignalRequest signal);

    /**
     * Returns nothing if the workflow has this request ID. A lasting refusal is marked as final.
     */
    Optional<Failure> sendSignal(SignalRequest signal);

    /** Cancels a workflow without its logic if {@code terminates}, and otherwise asks the logic. */
    Optional<Failure> cancelWorkflow(CancelWorkflowRequest request, boolean terminates);
  }

  /** The successor of a schedule, and the time of its next step. */
  public record Step(StoredSchedule next, long wakeupTimeMs) {}

  private final StoredSchedule.Builder stored;
  private final ScheduleStatus.Builder status;
  private final Schedule schedule;
  private final ScheduleTimes times;
  private final Host host;
  private final long nowMs;
  private boolean isPreviousChecked;
  private boolean hasDroppedRun;

  private ScheduleMachine(StoredSchedule current, Host host) {
    stored = current.toBuilder();
    status = stored.getStatusBuilder();
    schedule = status.getSchedule();
    times = new ScheduleTimes(current);
    this.host = host;
    nowMs = host.getTimeMs();
  }

  public static Step runStep(StoredSchedule current, Host host) {
    ScheduleMachine machine = new ScheduleMachine(current, host);
    if (current.getStarting()) {
      machine.startRun();
    } else {
      machine.admitRuns();
      machine.selectRun();
    }
    StoredSchedule next = machine.times.buildSchedule(machine.stored);
    boolean isDecided = next.getStarting() && !current.getStarting();
    return new Step(next, isDecided ? machine.nowMs : machine.computeWakeupTime(next));
  }

  /** Returns the time of the first step after an edit, or on a new owner. */
  public static long getFirstStepTime(StoredSchedule schedule) {
    ScheduleStatus status = schedule.getStatus();
    if (status.getWaitingTimesMsCount() > 0) {
      return 0;
    }
    return status.getNextTimesMsCount() > 0 ? status.getNextTimesMs(0) : NEVER;
  }

  /**
   * A backup may have a run as started, and yet lack its workflow, whose partition was cut earlier.
   * It may lack the close of an earlier run likewise. So a restored schedule repeats its recent
   * signals and cancellations. Throws if one should be repeated again.
   *
   * @param hasReset whether an operator has reset a workflow, which may have reopened it
   */
  public static void confirmRecentRuns(
      StoredSchedule stored, Host host, Predicate<String> hasReset) {
    Schedule schedule = stored.getStatus().getSchedule();
    for (ScheduleRun run : stored.getStatus().getRecentRunsList()) {
      if (run.hasFailure()) {
        continue;
      }
      SignalRequest signal = ScheduleEdits.createSignal(schedule, run.getTimeMs());
      host.sendSignal(signal).ifPresent(ScheduleMachine::throwIfRetryable);
      String streamId = signal.getStreamId();
      boolean wasSeenClosed =
          stored.getOverlapSinceMs() > 0
              && run.getStartTimeMs() >= stored.getOverlapSinceMs()
              && !streamId.equals(stored.getOpenStreamId());
      if (wasSeenClosed
          && cancelsRuns(schedule)
          && host.isOpen(streamId)
          && !hasReset.test(streamId)) {
        cancelRun(schedule, streamId, run.getTimeMs(), host)
            .ifPresent(ScheduleMachine::throwIfRetryable);
      }
    }
  }

  private static void throwIfRetryable(Failure failure) {
    if (Failures.isRetryable(failure.getCode())) {
      throw new PinlogException(failure);
    }
  }

  static boolean hasRecentRun(ScheduleStatusOrBuilder status, long timeMs) {
    return status.getRecentRunsList().stream().anyMatch(run -> run.getTimeMs() == timeMs);
  }

  private void admitRuns() {
    long timeMs = status.getPaused() ? NEVER : times.findNextTime(stored.getCursorMs());
    if (timeMs < nowMs - schedule.getToleranceMs()
        && schedule.getMissedRuns() != MissedRunRule.MISSED_ALL) {
      timeMs = dropMissedRuns(timeMs);
    }
    // Beyond either limit the cursor stays behind, and a later step continues.
    for (int count = 0;
        timeMs <= nowMs
            && count < MAX_WAITING_COUNT
            && status.getWaitingTimesMsCount() < MAX_WAITING_COUNT;
        count++) {
      admitRun(timeMs);
      stored.setCursorMs(timeMs);
      timeMs = times.findNextTime(timeMs);
    }
  }

  /** Returns the first time that is left. */
  private long dropMissedRuns(long firstMs) {
    long endMs = nowMs - schedule.getToleranceMs();
    if (schedule.getMissedRuns() == MissedRunRule.MISSED_LATEST) {
      endMs = Math.min(endMs, times.findLastTime(firstMs, nowMs));
    }
    int count = 0;
    for (long timeMs = firstMs;
        timeMs < endMs && count < MAX_COUNTED_MISSES;
        timeMs = times.findNextTime(timeMs)) {
      count++;
    }
    status.setMissedCount(status.getMissedCount() + count);
    if (count > 0) {
      stored.setCursorMs(endMs - 1);
    }
    return times.findNextTime(endMs - 1);
  }

  private void admitRun(long timeMs) {
    List<Long> waitingTimes = status.getWaitingTimesMsList();
    if (waitingTimes.contains(timeMs) || hasRecentRun(status, timeMs)) {
      return;
    }
    boolean isSkipped =
        switch (schedule.getOverlap()) {
          case OVERLAP_SKIP -> !waitingTimes.isEmpty() || isPreviousOpen();
          // Without an open workflow, the first waiting run is about to become the previous one.
          case OVERLAP_BUFFER_ONE -> waitingTimes.size() > (isPreviousOpen() ? 0 : 1);
          case OVERLAP_REQUEST_CANCEL, OVERLAP_TERMINATE -> {
            skipWaitingRuns();
            yield false;
          }
          case OVERLAP_BUFFER_ALL, OVERLAP_ALLOW, UNRECOGNIZED -> false;
        };
    if (isSkipped) {
      status.setSkippedCount(status.getSkippedCount() + 1);
    } else {
      status.addWaitingTimesMs(timeMs);
    }
  }

  /** A newer run would cancel them as soon as they started. Triggered runs stay. */
  private void skipWaitingRuns() {
    int skippedCount = status.getWaitingTimesMsCount() - stored.getTriggeredTimesMsCount();
    status
        .setSkippedCount(status.getSkippedCount() + skippedCount)
        .clearWaitingTimesMs()
        .addAllWaitingTimesMs(stored.getTriggeredTimesMsList());
  }

  /** Moves the run that may start to the front of the waiting ones. */
  private void selectRun() {
    List<Long> candidates = listCandidates();
    status.clearProblem();
    if (candidates.isEmpty()) {
      return;
    }
    Long timeMs = candidates.get(0);
    // Only the workflow knows of a run that precedes the recent ones, or the schedule's creation.
    if (stored.getTriggeredTimesMsList().contains(timeMs)
        && host.hasOutcome(ScheduleEdits.createSignal(schedule, timeMs))) {
      removeWaitingRun(timeMs);
      hasDroppedRun = true;
      return;
    } else if (schedule.getOverlap() != OverlapRule.OVERLAP_ALLOW && isPreviousOpen()) {
      cancelPreviousRun(timeMs);
      return;
    }
    List<Long> others = removeTime(status.getWaitingTimesMsList(), timeMs);
    status.clearWaitingTimesMs().addWaitingTimesMs(timeMs).addAllWaitingTimesMs(others);
    stored.setStarting(true);
  }

  private List<Long> listCandidates() {
    return status.getPaused() ? stored.getTriggeredTimesMsList() : status.getWaitingTimesMsList();
  }

  private void cancelPreviousRun(long timeMs) {
    if (cancelsRuns(schedule)) {
      String streamId = stored.getOpenStreamId();
      callWorkflow(streamId, () -> cancelRun(schedule, streamId, timeMs, host))
          .filter(failure -> !failure.getReason().equals("WORKFLOW_CLOSED"))
          .ifPresent(failure -> setProblem("Cannot cancel the previous run", failure));
    }
  }

  private static boolean cancelsRuns(Schedule schedule) {
    return schedule.getOverlap() == OverlapRule.OVERLAP_TERMINATE
        || schedule.getOverlap() == OverlapRule.OVERLAP_REQUEST_CANCEL;
  }

  private static Optional<Failure> cancelRun(
      Schedule schedule, String streamId, long timeMs, Host host) {
    boolean terminates = schedule.getOverlap() == OverlapRule.OVERLAP_TERMINATE;
    // A logic gets one request. An operator may reopen a workflow, which must then close again.
    String requestId = terminates ? "schedule-termination:" + timeMs : "schedule-cancellation";
    CancelWorkflowRequest.Builder request =
        CancelWorkflowRequest.newBuilder()
            .setStreamId(streamId)
            .setReason("The next run of schedule " + schedule.getName() + " is due");
    Optional<Failure> failure =
        host.cancelWorkflow(request.setRequestId(requestId).build(), terminates);
    // The stored refusal of requestId outlasts the deploy or the migration that ends its cause.
    return failure.filter(Failure::getFinal).filter(Schedules::isRepairableRefusal).isPresent()
        ? host.cancelWorkflow(
            request.setRequestId(Schedules.RETRY_ID_PREFIX + requestId).build(), terminates)
        : failure;
  }

  private void startRun() {
    long timeMs = status.getWaitingTimesMs(0);
    SignalRequest signal = ScheduleEdits.createSignal(schedule, timeMs);
    Failure failure =
        callWorkflow(signal.getStreamId(), () -> host.sendSignal(signal)).orElse(null);
    if (failure != null && !failure.getFinal()) {
      setProblem("Cannot start " + signal.getStreamId(), failure);
      return;
    }
    ScheduleRun.Builder run =
        status
            .addRecentRunsBuilder()
            .setTimeMs(timeMs)
            .setStreamId(signal.getStreamId())
            .setStartTimeMs(host.getTimeMs());
    if (failure == null) {
      status.setStartedCount(status.getStartedCount() + 1);
      stored.setOpenStreamId(signal.getStreamId());
    } else {
      status.setRefusedCount(status.getRefusedCount() + 1);
      run.setFailure(failure.toBuilder().setMessage(truncateMessage(failure)));
    }
    if (status.getRecentRunsCount() > MAX_RECENT_COUNT) {
      status.removeRecentRuns(0);
    }
    status.clearProblem();
    stored.setStarting(false);
    removeWaitingRun(timeMs);
  }

  /**
   * Returns the failure of {@code call}. An abandoned one that has not returned restarts a worker,
   * so it is repeated only in another generation, or after a long backoff.
   */
  private Optional<Failure> callWorkflow(String streamId, Supplier<Optional<Failure>> call) {
    long generation;
    try {
      generation = host.getGeneration(streamId);
    } catch (PinlogException e) {
      return Optional.of(e.getFailure());
    }
    AbandonedCall earlier = stored.getAbandonedCall();
    long backoffMs = MIN_ABANDONMENT_BACKOFF_MS;
    if (earlier.getStreamId().equals(streamId) && earlier.getGeneration() == generation) {
      if (nowMs >= earlier.getRetryTimeMs()) {
        backoffMs =
            Math.max(
                backoffMs,
                Math.min(
                    MAX_ABANDONMENT_BACKOFF_MS,
                    ABANDONMENT_BACKOFF_FACTOR * earlier.getBackoffMs()));
      } else if (earlier.getIsStuck() || !checkCallEnded(streamId)) {
        return Optional.of(earlier.getFailure());
      }
    }
    stored.clearAbandonedCall();
    Optional<Failure> failure = call.get();
    if (failure.filter(ScheduleMachine::isAbandonment).isEmpty()) {
      return failure;
    }
    Failure abandonment =
        Failures.createFailure(
            ErrorCode.LOGIC_FAILED,
            "It may restart a worker, so it is repeated once it has returned, after %d minutes, or after a deploy, a rollback, or a pause and a resume: %s"
                .formatted(backoffMs / 60_000, truncateMessage(failure.get())));
    stored
        .getAbandonedCallBuilder()
        .setStreamId(streamId)
        .setGeneration(generation)
        .setFailure(abandonment)
        .setBackoffMs(backoffMs)
        .setRetryTimeMs(nowMs + backoffMs);
    return Optional.of(abandonment);
  }

  /** Also records a stuck call, because the worker forgets it with its restart. */
  private boolean checkCallEnded(String streamId) {
    AbandonedCallStatus callStatus = host.getAbandonedCallStatus(streamId);
    stored
        .getAbandonedCallBuilder()
        .setIsStuck(callStatus == AbandonedCallStatus.ABANDONED_CALL_STUCK);
    return callStatus == AbandonedCallStatus.ABANDONED_CALL_NONE;
  }

  private static boolean isAbandonment(Failure failure) {
    return failure.getCode() == ErrorCode.LOGIC_FAILED
        && failure.getReason().equals(Failures.ABANDONED_REASON);
  }

  private void removeWaitingRun(long timeMs) {
    List<Long> waitingTimes = removeTime(status.getWaitingTimesMsList(), timeMs);
    List<Long> triggeredTimes = removeTime(stored.getTriggeredTimesMsList(), timeMs);
    status.clearWaitingTimesMs().addAllWaitingTimesMs(waitingTimes);
    stored.clearTriggeredTimesMs().addAllTriggeredTimesMs(triggeredTimes);
  }

  private boolean isPreviousOpen() {
    if (!isPreviousChecked
        && !stored.getOpenStreamId().isEmpty()
        && !host.isOpen(stored.getOpenStreamId())) {
      stored.clearOpenStreamId();
    }
    isPreviousChecked = true;
    return !stored.getOpenStreamId().isEmpty();
  }

  private void setProblem(String action, Failure failure) {
    status.setProblem("%s: %s: %s".formatted(action, failure.getCode(), truncateMessage(failure)));
  }

  /** Omits unpaired surrogates, so that the store returns the text that it was given. */
  private static String truncateMessage(Failure failure) {
    StringBuilder message = new StringBuilder();
    failure
        .getMessage()
        .codePoints()
        .filter(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
        .limit(MAX_MESSAGE_LENGTH)
        .forEach(message::appendCodePoint);
    return message.toString();
  }

  /** A wait is checked after a tenth of the time for which it has lasted. */
  private long computeWakeupTime(StoredSchedule next) {
    ScheduleStatus nextStatus = next.getStatus();
    long dueMs = nextStatus.getNextTimesMsCount() > 0 ? nextStatus.getNextTimesMs(0) : NEVER;
    List<Long> candidates = next.getStarting() ? status.getWaitingTimesMsList() : listCandidates();
    if (candidates.isEmpty()) {
      return Math.max(dueMs, nowMs + 1);
    }
    long sinceMs = hasDroppedRun ? nowMs : candidates.get(0);
    for (ScheduleRun run : nextStatus.getRecentRunsList()) {
      sinceMs = Math.max(sinceMs, run.getStartTimeMs());
    }
    long maxDelayMs =
        next.hasAbandonedCall() && !next.getAbandonedCall().getIsStuck()
            ? ABANDONED_CALL_POLL_MS
            : MAX_DELAY_MS;
    long checkMs = nowMs + Math.max(MIN_DELAY_MS, Math.min(maxDelayMs, (nowMs - sinceMs) / 10));
    return dueMs > nowMs ? Math.min(dueMs, checkMs) : checkMs;
  }

  private static List<Long> removeTime(List<Long> timesMs, long removedMs) {
    return timesMs.stream().filter(timeMs -> timeMs != removedMs).toList();
  }
}
