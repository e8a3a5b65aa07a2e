package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Schedules;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.OverlapRule;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleQuery;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoredSchedule;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.WriteScheduleCommand;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules whose runs are refused, stuck, or missing from a backup. */
class ScheduleRunnerTest extends FamilyTestBase {
  private static final long TIME_MS = 1_700_000_000_000L;

  @Test
  void refusedCancellationIsRepeatedAfterItsRepair() {
    var withoutHandler =
        AccountReleases.compileRelease(SOURCE.replace(", CancellationHandler<Event>", ""));
    partition.deployVersions(assignVersion(1, withoutHandler));
    Schedule schedule = createSchedule("sync", OverlapRule.OVERLAP_REQUEST_CANCEL);
    writeSchedule(createTriggeredRuns(schedule, "account", List.of(TIME_MS, TIME_MS + 1_000)));
    restartWorker();
    waitUntil(() -> !readSchedule(schedule).getStatus().getProblem().isEmpty());

    String source =
        SECOND_SOURCE.replace("reason.startsWith(\"The parent\")", "reason.startsWith(\"The\")");
    partition.deployVersions(
        assignVersion(1, withoutHandler), assignVersion(2, AccountReleases.compileRelease(source)));
    String firstRunId = Schedules.createStreamId(schedule, TIME_MS);
    migrateStream(firstRunId);

    waitUntil(() -> readSchedule(schedule).getStatus().getStartedCount() == 2);
    assertThat(getLog(firstRunId)).containsExactly("run", "compensated");
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.FOURTH_LEVEL, FeatureLevels.FIFTH_LEVEL})
  void restoreRepeatsATerminationFromTheFifthLevel(int featureLevel) {
    partition.featureLevel = featureLevel;
    Schedule schedule = createSchedule("sync", OverlapRule.OVERLAP_TERMINATE);
    writeSchedule(createTriggeredRuns(schedule, "account", List.of(TIME_MS)));
    restartWorker();
    waitUntil(() -> readSchedule(schedule).getStatus().getStartedCount() == 1);

    // The backup has the second run as started, and the first one's workflow as open.
    String secondRunId = Schedules.createStreamId(schedule, TIME_MS + 1_000);
    StoredSchedule.Builder restored =
        readSchedule(schedule).toBuilder().setRestoreCount(-1).setOpenStreamId(secondRunId);
    restored.getStatusBuilder().addRecentRunsBuilder().setTimeMs(TIME_MS + 1_000);
    writeSchedule(restored);
    restartWorker();
    waitUntil(() -> readSchedule(schedule).getRestoreCount() == 0);

    boolean isFifthLevel = featureLevel == FeatureLevels.FIFTH_LEVEL;
    assertThat(readSchedule(schedule).getOverlapSinceMs() > 0).isEqualTo(isFifthLevel);
    assertThat(partition.getHead(Schedules.createStreamId(schedule, TIME_MS)).getStatus())
        .isEqualTo(isFifthLevel ? StreamStatus.STREAM_CANCELLED : StreamStatus.STREAM_OPEN);
    assertThat(partition.getHead(secondRunId).getStatus()).isEqualTo(StreamStatus.STREAM_OPEN);
  }

  @Test
  void stuckStartsOfOneApplicationDelayNoOtherApplication() {
    Schedule other = createSchedule("waiting", OverlapRule.OVERLAP_ALLOW);
    for (int index = 0; index < 300; index++) {
      Schedule schedule = createSchedule("stuck" + index, OverlapRule.OVERLAP_ALLOW);
      writeSchedule(createTriggeredRuns(schedule, "account", List.of(TIME_MS)));
    }
    var deployment =
        Deployment.newBuilder().setApplication("other").setGeneration(1).setCurrentRelease(FAMILY);
    AtomicInteger stuckCount = new AtomicInteger();
    worker.network =
        request -> {
          if (request.getWorkflow().getSignal().getStreamId().contains("stuck")) {
            stuckCount.incrementAndGet();
            return new CompletableFuture<>();
          }
          return partition.execute(request);
        };
    await(partition.store.installDeployment(TestPartition.GROUP_ID, deployment.build()));
    // The new application has no owner yet. Its handoff makes the worker read the schedules.
    writeSchedule(createTriggeredRuns(other, "other", List.of(TIME_MS)), /* owner= */ "");
    partition.sendAssignment();

    waitUntil(() -> stuckCount.get() >= 256);
    waitUntil(() -> readSchedule(other).getStatus().getStartedCount() == 1);
  }

  private static Schedule createSchedule(String name, OverlapRule overlap) {
    return Schedules.normalizeSchedule(
        Schedule.newBuilder()
            .setStreamType("account")
            .setName(name)
            .setCron("@yearly")
            .setOverlap(overlap)
            .setSignal(createRun("note run"))
            .build());
  }

  private static StoredSchedule.Builder createTriggeredRuns(
      Schedule schedule, String application, List<Long> timesMs) {
    StoredSchedule.Builder stored =
        StoredSchedule.newBuilder().setApplication(application).addAllTriggeredTimesMs(timesMs);
    stored.getStatusBuilder().setSchedule(schedule).setPaused(true).addAllWaitingTimesMs(timesMs);
    return stored;
  }

  private void writeSchedule(StoredSchedule.Builder stored) {
    // The first request waits until the worker owns the partition.
    runActions(STREAM, "note owned");
    writeSchedule(stored, worker.runtime.getContext().getOwner());
  }

  private void writeSchedule(StoredSchedule.Builder stored, String owner) {
    var command =
        WriteScheduleCommand.newBuilder()
            .setName(Schedules.getName(stored.getStatus().getSchedule()))
            .setSchedule(stored)
            .setOwner(owner);
    await(
        partition.execute(
            Request.newBuilder()
                .setStoreCommand(StoreCommand.newBuilder().setWriteSchedule(command))
                .build()));
  }

  private StoredSchedule readSchedule(Schedule schedule) {
    var query =
        StoreQuery.newBuilder()
            .setSchedule(ScheduleQuery.newBuilder().setGet(Schedules.getName(schedule)));
    return await(partition.execute(Request.newBuilder().setStoreQuery(query).build()))
        .getStore()
        .getSchedules()
        .getSchedules(0);
  }
}
