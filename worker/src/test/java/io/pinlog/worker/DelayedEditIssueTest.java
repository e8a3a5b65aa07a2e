package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.Schedule;
import io.pinlog.client.ScheduleClient;
import io.pinlog.core.testing.KnownIssue;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Below feature level 5, a partition stores no revision of an edit's target. */
class DelayedEditIssueTest extends RemoteEffectTestBase {
  @BeforeEach
  @Override
  void startWorker() {
    partition.featureLevel = FeatureLevels.FOURTH_LEVEL;
    super.startWorker();
  }

  @Test
  @KnownIssue(symptom = "paused after the delayed attempt")
  void delayedPauseDoesNotUndoALaterResumption() {
    ScheduleClient schedules = new ScheduleClient(this::routeToWorker);
    schedules.createSchedule(
        Schedule.newBuilder()
            .setStreamType("account")
            .setName("s")
            .setCron("0 0 1 1 *")
            .setStartTimeMs(Instant.parse("2200-01-01T00:00:00Z").toEpochMilli())
            .setSignal(TestWorker.createPayload("Deposit", "{'amount':5}"))
            .build());
    List<Request> attempts = new CopyOnWriteArrayList<>();
    new ScheduleClient(
            request -> {
              attempts.add(request);
              return routeToWorker(request);
            })
        .pauseSchedule("account", "s", "test");
    schedules.resumeSchedule("account", "s");

    attempts.forEach(attempt -> await(routeToWorker(attempt).exceptionally(_ -> null)));

    assertThat(schedules.getSchedule("account", "s").getPaused())
        .as("paused after the delayed attempt")
        .isFalse();
  }

  private CompletableFuture<Response> routeToWorker(Request request) {
    Response.Builder response = Response.newBuilder();
    response
        .getClusterBuilder()
        .getClusterMapBuilder()
        .setFeatureLevel(partition.featureLevel)
        .addGroupsBuilder()
        .setGroupId(TestPartition.GROUP_ID)
        .setSlots(Slots.ALL);
    return request.hasCluster()
        ? CompletableFuture.completedFuture(response.build())
        : routeRequest(request);
  }
}
