package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;
import static io.pinlog.transfers.JobWorkload.APPLICATION;

import com.google.common.collect.ImmutableMap;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Schedules;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListSchedulesRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.MissedRunRule;
import io.pinlog.api.v1.OverlapRule;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleRun;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.ScheduleClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Starts jobs through short schedules, which it pauses and triggers. Each schedule ends, because a
 * clock may jump by a day.
 */
final class ScheduleOperator {
  private static final long INTERVAL_MS = 1_000;
  private static final int TIME_COUNT = 6;
  private static final Payload START = Entry.createPayload("Start", 1, ImmutableMap.of());

  private final RunContext context;
  private final RequestExecutor executor;
  private final JobInvariant.Checker checker;
  private final StoreClient store;
  private final ScheduleClient schedules;

  /** The runs of acknowledged triggers, and of the times that no pause can have covered. */
  private final Queue<String> expectedStreamIds = new ConcurrentLinkedQueue<>();

  ScheduleOperator(RunContext context, RequestExecutor executor, JobInvariant.Checker checker) {
    this.checker = checker;
    this.context = context;
    this.executor = executor;
    store = new StoreClient(executor);
    schedules = new ScheduleClient(executor);
  }

  void runRandomScript(RandomGenerator random) {
    String name = "s" + context.sequence.incrementAndGet();
    long nowMs = readClusterTimeMs();
    Schedule schedule =
        Schedule.newBuilder()
            .setStreamType(APPLICATION)
            .setName(name)
            .setIntervalMs(INTERVAL_MS)
            .setEndTimeMs(nowMs + TIME_COUNT * INTERVAL_MS)
            .setOverlap(OverlapRule.OVERLAP_ALLOW)
            .setMissedRuns(MissedRunRule.MISSED_ALL)
            .setStartTimeMs(nowMs)
            .setSignal(START)
            .build();
    ScheduleStatus created = callIfTimely(() -> schedules.createSchedule(schedule)).orElse(null);
    if (created == null) {
      return;
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      context.environment.sleepFor(random.nextLong(2 * INTERVAL_MS));
      long timeMs = (nowMs / INTERVAL_MS + random.nextInt(-1, 3)) * INTERVAL_MS;
      callIfTimely(() -> schedules.triggerSchedule(APPLICATION, name, Instant.ofEpochMilli(timeMs)))
          .ifPresent(_ -> expectedStreamIds.add(Schedules.createStreamId(schedule, timeMs)));
    }
    if (random.nextInt(3) == 0) {
      context.retryRequest(() -> schedules.pauseSchedule(APPLICATION, name, ""));
      context.environment.sleepFor(random.nextLong(2 * INTERVAL_MS));
      context.retryRequest(() -> schedules.resumeSchedule(APPLICATION, name));
    } else if (created.getNextTimesMsCount() > 0) {
      LongStream.iterate(
              created.getNextTimesMs(0),
              timeMs -> timeMs <= schedule.getEndTimeMs(),
              timeMs -> timeMs + INTERVAL_MS)
          .forEach(timeMs -> expectedStreamIds.add(Schedules.createStreamId(schedule, timeMs)));
    }
  }

  /** Waits for the last run of each schedule and for its effect, and checks both. */
  void finishJobs(RemoteEffectService service) {
    context.awaitDrained(this::findUnfinishedSchedule);
    context.awaitDrained(
        () -> {
          while (service.completeQueuedEffects()) {
            context.environment.writeTrace(() -> "the remote service completes waiting effects");
          }
          return readHistories().entrySet().stream()
              .filter(job -> RemoteEffectService.listOutcomes(job.getValue()).isEmpty())
              .findFirst()
              .map(job -> "the effect of " + job.getKey() + " is pending");
        });
    Map<String, List<StreamRecord>> histories = readHistories();
    histories.forEach(
        (streamId, history) ->
            checkEqual(
                "The start count of " + streamId,
                1L,
                history.stream()
                    .filter(record -> record.getPayload().getType().equals(START.getType()))
                    .count()));
    expectedStreamIds.forEach(
        streamId ->
            checkEqual("The existence of " + streamId, true, histories.containsKey(streamId)));
    for (String name : listNames()) {
      ScheduleStatus status = context.retryRequest(() -> schedules.getSchedule(APPLICATION, name));
      List<String> streamIds =
          histories.keySet().stream()
              .filter(streamId -> streamId.startsWith(APPLICATION + "/" + name + "-"))
              .toList();
      checkEqual(
          "The runs of schedule " + name,
          streamIds,
          status.getRecentRunsList().stream().map(ScheduleRun::getStreamId).sorted().toList());
      checkEqual(
          "The started count of schedule " + name,
          (long) streamIds.size(),
          status.getStartedCount());
    }
    service.checkOutcomes(histories);
  }

  private Optional<String> findUnfinishedSchedule() {
    for (String name : listNames()) {
      // A delayed attempt of a pause may have followed the resumption.
      ScheduleStatus status = schedules.resumeSchedule(APPLICATION, name);
      if (status.getNextTimesMsCount() + status.getWaitingTimesMsCount() > 0) {
        return Optional.of("a schedule has not ended: " + status);
      }
    }
    return Optional.empty();
  }

  private List<String> listNames() {
    var request =
        ListSchedulesRequest.newBuilder()
            .setStreamType(APPLICATION)
            .setMaxCount(Schedules.MAX_PAGE_COUNT);
    return context
        .retryRequest(() -> schedules.listSchedules(request.build()))
        .getSchedulesList()
        .stream()
        .map(status -> status.getSchedule().getName())
        .toList();
  }

  /** Starts a job, and returns the time of its record. */
  private long readClusterTimeMs() {
    String streamId = APPLICATION + "/" + context.sequence.incrementAndGet();
    context.retryRequest(
        () -> await(new WorkflowClient(executor).sendSignal(streamId, "start", START)));
    return context.retryRequest(() -> await(store.readRecord(streamId, 0))).getTimeMs();
  }

  /** Returns nothing if the clock of the schedule's node makes a time of the request invalid. */
  private Optional<ScheduleStatus> callIfTimely(Supplier<ScheduleStatus> call) {
    try {
      return Optional.of(context.retryRequest(call));
    } catch (PinlogException e) {
      String message = e.getFailure().getMessage();
      context.checkFailure(
          "an edit of a schedule",
          e.getFailure(),
          e.getCode() == ErrorCode.INVALID_ARGUMENT
              && (message.contains("expected a run after")
                  || message.contains("expected a time up to")));
      return Optional.empty();
    }
  }

  private Map<String, List<StreamRecord>> readHistories() {
    ListStreamsRequest request = ListStreamsRequest.newBuilder().setStreamType(APPLICATION).build();
    Map<String, List<StreamRecord>> histories = new TreeMap<>();
    for (StreamHead head : context.retryRequest(() -> store.scanStreams(request).toList())) {
      String streamId = head.getStreamId();
      histories.put(streamId, context.retryRequest(() -> store.scanRecords(streamId, 0).toList()));
    }
    return histories;
  }

  private void checkEqual(String subject, Object expected, Object found) {
    checker.checkEqual(JobInvariant.SCHEDULE_STARTS_EACH_TIME_ONCE, subject, expected, found);
  }
}
