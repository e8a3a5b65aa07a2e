package io.pinlog.audit.clients;

import static io.pinlog.local.cluster.Polling.sleepFor;
import static io.pinlog.local.cluster.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Json;
import io.pinlog.audit.record.OrderRecord;
import io.pinlog.client.StoreClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;

/**
 * The clients of the order workflow, which has remote effects, deferred replies, schedules, an
 * index, a consumer group and a migration that changes timers. They use HTTP, on random nodes.
 */
final class OrderLoad {
  private static final int CONSUMER_COUNT = 3;
  private static final int MAX_IN_FLIGHT_COUNT = 100;

  private final RecordingClient client;
  private final AuditRecord record;
  private final OrderRecord orders;
  private final String streamType;
  private final Rollouts rollouts;
  private final OrderServices services;
  private final ScheduleScript schedules;
  private final MarkScript marks;
  private final ClientScheduler serviceScheduler;
  private final SplittableRandom scriptRandom;
  private int logicVersion = 1;

  OrderLoad(RecordingClient client, AuditRecord record, String streamType, long seed) {
    this.client = client;
    this.record = record;
    this.streamType = streamType;
    orders = record.orders;
    rollouts = new Rollouts(client, record, streamType);
    scriptRandom = new SplittableRandom(seed);
    services = new OrderServices(client, orders, streamType);
    schedules = new ScheduleScript(client, record, streamType);
    marks = new MarkScript(client, record, streamType);
    serviceScheduler = new ClientScheduler(record, scriptRandom.nextLong());
  }

  /** Deploys the first version, and creates the group, the index and the schedules. */
  void startClients(ClientScheduler scheduler, Path releaseDirectory) {
    Releases releases = new Releases("OrderLogic", releaseDirectory, /* sinkUrl= */ "", record);
    deployRelease(releases, Releases.Variant.ORIGINAL);
    services.createGroup(scriptRandom);
    marks.createIndex(scriptRandom);
    schedules.createSchedules(scriptRandom);
    Duration interval = Duration.ofMillis(100);
    scheduler.repeatAction("orders", interval, MAX_IN_FLIGHT_COUNT, this::placeOrder);
    scheduler.repeatAction(
        "order rollouts", Duration.ofSeconds(1), 1, random -> runRollouts(releases, random));
    scheduler.repeatAction("schedule reads", Duration.ofMillis(500), 2, schedules::readSchedule);
    scheduler.repeatAction("consistent searches", interval, 1, marks::searchNextMark);
    scheduler.repeatAction("server-sent events", interval, 1, marks::followEvents);
    serviceScheduler.repeatAction(
        "remote effects", interval.dividedBy(2), MAX_IN_FLIGHT_COUNT, services::runEffect);
    serviceScheduler.repeatAction(
        "group consumers", interval.dividedBy(2), CONSUMER_COUNT, services::consumeBatch);
  }

  /** Call it once the scheduler of {@link #startClients} has stopped. */
  void finishRecord(Duration drainTimeout) {
    schedules.pauseSchedules(scriptRandom, drainTimeout);
    // After a timeout, the checkers report what is unfinished.
    waitUntil(this::isIdle, drainTimeout);
    schedules.deleteSchedules(scriptRandom);
    waitUntil(this::isIdle, drainTimeout);
    waitUntil(() -> services.isGroupIdle(scriptRandom), drainTimeout);
    serviceScheduler.stopActions();
    orders.histories.putAll(client.readHistories(streamType));
    services.deleteGroup(scriptRandom);
    marks.deleteIndex(scriptRandom);
    rollouts.replayStreams(null);
  }

  /** Waits for the reply, on one node after another, and then asks for it once more. */
  private void placeOrder(SplittableRandom random) {
    String requestId = client.createRequestId();
    String streamId = streamType + "/" + requestId;
    JsonNode signal =
        Json.createTree(
            ImmutableMap.of(
                "requestId",
                requestId,
                "type",
                "Place",
                "schemaVersion",
                1,
                "data",
                ImmutableMap.of("delayMs", random.nextInt(2, 10_000))));
    String path = "workflows/" + streamId + "/signals?waitMs=3000";
    for (int count = 0; count < 2; count++) {
      var call =
          RecordingClient.retryUntil(
              () -> client.recordHttpCall(orders.placements, streamId, random, path, signal),
              attempt ->
                  attempt.isSuccessful()
                      ? !attempt.getResponse().required("replyStatus").asText().equals("PENDING")
                      : !attempt.isRetryable());
      record.addProbe(
          Check.AWAITED_REPLY_IS_THE_STORED_ONE,
          streamId,
          "SENT",
          call.isSuccessful() ? call.getResponse().required("replyStatus").asText() : call);
    }
  }

  private void runRollouts(Releases releases, SplittableRandom random) {
    deployRelease(releases, Releases.Variant.REFACTORED);
    sleepFor(Duration.ofMillis(random.nextInt(2_000)));
    if (random.nextBoolean()) {
      rollouts.rollBack(false);
    } else {
      rollouts.finalizeTakeover();
    }
    logicVersion++;
    deployRelease(releases, Releases.Variant.ORIGINAL);
    rollouts.migrateStreams(logicVersion);
  }

  private boolean isIdle() {
    return new StoreClient(client.getClient())
        .scanStreams(ListStreamsRequest.newBuilder().setStreamType(streamType).build())
        .noneMatch(
            head ->
                head.getStatus() == StreamStatus.STREAM_OPEN
                    && !head.getStreamId().equals(marks.getStreamId()));
  }

  private void deployRelease(Releases releases, Releases.Variant variant) {
    rollouts.deployRelease(
        releases.getRelease(streamType, logicVersion, variant),
        /* takeover= */ variant != Releases.Variant.ORIGINAL);
  }
}
