package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Schedules;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleQuery;
import io.pinlog.api.v1.ScheduleRun;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoredSchedule;
import io.pinlog.api.v1.WriteScheduleCommand;
import io.pinlog.engine.schedule.ScheduleEdits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a new owner does with the schedules that it finds. */
class StoredScheduleTest extends WorkerTestBase {
  private static final long TIME_MS = 1_700_000_000_000L;
  private static final Schedule SCHEDULE =
      Schedules.normalizeSchedule(
          Schedule.newBuilder()
              .setStreamType("account")
              .setName("interest")
              .setCron("@yearly")
              .setSignal(TestWorker.createPayload("Deposit", "{'amount':5}"))
              .build());

  /** The backup's cut has the first run's workflow, and precedes the second's. */
  @Test
  void restoredScheduleStartsTheRunsThatItsBackupLacks() {
    await(worker.client.sendSignal(ScheduleEdits.createSignal(SCHEDULE, TIME_MS)));
    StoredSchedule.Builder stored = createSchedule().setRestoreCount(-1);
    stored.getStatusBuilder().addRecentRunsBuilder().setTimeMs(TIME_MS);
    stored.getStatusBuilder().addRecentRunsBuilder().setTimeMs(TIME_MS + 1_000);
    await(writeSchedule(stored, worker.runtime.getContext().getOwner()));
    restartWorker();

    waitForBalance(Schedules.createStreamId(SCHEDULE, TIME_MS + 1_000), 5);
    waitForBalance(Schedules.createStreamId(SCHEDULE, TIME_MS), 5);
  }

  /**
   * The former owner has sent the signal of an earlier definition, and died before storing that.
   */
  @Test
  void startingRunIsRecordedOnceAndAFormerOwnerIsFenced() {
    String formerOwner = worker.runtime.getContext().getOwner();
    await(worker.client.sendSignal(ScheduleEdits.createSignal(SCHEDULE, TIME_MS)));
    StoredSchedule.Builder stored = createSchedule().setStarting(true);
    stored
        .getStatusBuilder()
        .addWaitingTimesMs(TIME_MS)
        .getScheduleBuilder()
        .getSignalBuilder()
        .setType("Withdraw");
    await(writeSchedule(stored, formerOwner));
    restartWorker();

    waitUntil(() -> getStatus().getWaitingTimesMsCount() == 0);
    assertThat(getStatus().getStartedCount()).isEqualTo(1);
    waitForBalance(Schedules.createStreamId(SCHEDULE, TIME_MS), 5);
    assertFailure(writeSchedule(stored, formerOwner), ErrorCode.STALE_EPOCH);
  }

  @Test
  void triggeredTimeThatHasHadItsRunIsDropped() {
    await(worker.client.sendSignal(ScheduleEdits.createSignal(SCHEDULE, TIME_MS)));
    List<Long> timesMs = List.of(TIME_MS, TIME_MS + 1_000);
    StoredSchedule.Builder stored = createSchedule().addAllTriggeredTimesMs(timesMs);
    stored.getStatusBuilder().addAllWaitingTimesMs(timesMs);
    await(writeSchedule(stored, worker.runtime.getContext().getOwner()));
    restartWorker();

    waitUntil(() -> getStatus().getWaitingTimesMsCount() == 0);
    assertThat(getStatus().getRecentRunsList())
        .extracting(ScheduleRun::getTimeMs)
        .containsExactly(TIME_MS + 1_000);
  }

  private StoredSchedule.Builder createSchedule() {
    return StoredSchedule.newBuilder()
        .setApplication("account")
        .setStatus(ScheduleStatus.newBuilder().setSchedule(SCHEDULE).setPaused(true));
  }

  private CompletableFuture<Response> writeSchedule(StoredSchedule.Builder stored, String owner) {
    var command =
        WriteScheduleCommand.newBuilder()
            .setName(Schedules.getName(SCHEDULE))
            .setSchedule(stored)
            .setOwner(owner);
    return partition.execute(
        Request.newBuilder()
            .setStoreCommand(StoreCommand.newBuilder().setWriteSchedule(command))
            .build());
  }

  private ScheduleStatus getStatus() {
    var query =
        StoreQuery.newBuilder()
            .setSchedule(ScheduleQuery.newBuilder().setGet(Schedules.getName(SCHEDULE)));
    return await(partition.execute(Request.newBuilder().setStoreQuery(query).build()))
        .getStore()
        .getSchedules()
        .getSchedules(0)
        .getStatus();
  }
}
