package io.pinlog.audit.checks;

import static io.pinlog.audit.checks.ValidRecord.createPayload;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.Json;
import io.pinlog.audit.record.Operation;
import io.pinlog.audit.record.OrderRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Adds one order and two runs of a schedule to a {@link ValidRecord}. Times are milliseconds. */
final class ValidOrders {
  static final String ORDER = "order/a";
  static final String FIRST_RUN = "order/hourly-1970-01-01T00:00:02Z";
  static final String SECOND_RUN = "order/hourly-1970-01-01T00:00:04Z";

  final OrderRecord orders;

  ValidOrders(OrderRecord orders) {
    this.orders = orders;
    addRecord(
        ORDER,
        createRecord(RecordKind.SIGNAL, 0, "Place", "{}")
            .addDecisions(Decision.newBuilder().setKind(DecisionKind.SCHEDULE_EFFECT))
            .addDecisions(createTimer("reminder", 500))
            .addDecisions(createTimer("deadline", 1_000)));
    addRecord(
        ORDER,
        createRecord(RecordKind.MIGRATED, 100, "", "{}")
            .setPin(Pin.newBuilder().setLogicVersion(2)));
    addRecord(ORDER, createDeadline(1_500, 2));
    addRecord(ORDER, createOutcome("second"));
    addLease(0, "first", 1);
    addSuccess(orders.leaseRequests, 500, "{'leaseToken':'first'}", "{}");
    addLease(2_500, "second", 2);
    addRefusedCompletion(2_600, "first");
    addCompletion(2_700, "second");
    addReply("second");

    for (String run : List.of(FIRST_RUN, SECOND_RUN)) {
      long timeMs = run.equals(FIRST_RUN) ? 2_000 : 4_000;
      addRecord(run, createRun(run, timeMs));
      addRecord(run, createRecord(RecordKind.TIMER_FIRED, timeMs + 1_000, "Expired", "{}"));
      addBatch(5_000, run, 0, 2, true);
    }
    orders.finalSchedules.add(parseJson(formatSchedule(2)));
    addSuccess(orders.scheduleReads, 5_000, "{}", formatSchedule(2));

    addBatch(3_000, ORDER, 0, 2, false);
    addBatch(4_000, ORDER, 0, 2, true);
    addBatch(4_100, ORDER, 2, 4, true);
  }

  static StreamRecord.Builder createDeadline(long timeMs, int version) {
    return createRecord(RecordKind.TIMER_FIRED, timeMs, "Expired", "{'version':" + version + "}")
        .setTaskId("timer:deadline");
  }

  static StreamRecord.Builder createOutcome(String token) {
    return createRecord(
        RecordKind.EFFECT_FINISHED, 2_700, "Inspected", "{'reference':'" + token + "'}");
  }

  static StreamRecord.Builder createRun(String streamId, long timeMs) {
    String due = streamId.substring("order/hourly-".length());
    return createRecord(RecordKind.SIGNAL, timeMs, "Run", "{'due':'" + due + "'}");
  }

  static String formatSchedule(int startedCount) {
    return """
    {'streamType':'order','name':'hourly','overlap':'BUFFER_ALL','missedRuns':'ALL',
    'startTimeMs':2000,'intervalMs':2000,'nextTimesMs':[6000],'waitingTimesMs':[],
    'startedCount':%d,'skippedCount':0,'missedCount':0}
    """
        .formatted(startedCount);
  }

  void addRecord(String streamId, StreamRecord.Builder stored) {
    List<StreamRecord> history = orders.histories.computeIfAbsent(streamId, _ -> new ArrayList<>());
    history.add(stored.setPosition(history.size()).build());
  }

  void replaceRecord(String streamId, int position, StreamRecord.Builder stored) {
    orders.getHistory(streamId).set(position, stored.setPosition(position).build());
  }

  void addLease(long timeMs, String token, int attempt) {
    addSuccess(
        orders.effectPolls,
        timeMs,
        "{}",
        "{'effects':[{'streamId':'%s','leaseToken':'%s','idempotencyKey':'key','attempt':%d}]}"
            .formatted(ORDER, token, attempt));
  }

  void addCompletion(long timeMs, String token) {
    addSuccess(orders.leaseRequests, timeMs, formatCompletion(token), "{'position':3}");
  }

  void addRefusedCompletion(long timeMs, String token) {
    long nanos = MILLISECONDS.toNanos(timeMs);
    Failure failure =
        Failure.newBuilder().setCode(ErrorCode.CONFLICT).setReason("LEASE_LOST").build();
    JsonNode request = parseJson(formatCompletion(token));
    orders.leaseRequests.add(
        new Operation<>(ORDER, Operation.Route.HTTP, request, nanos, nanos + 1, null, failure));
  }

  void addReply(String token) {
    addSuccess(
        orders.placements,
        3_000,
        "{}",
        "{'position':0,'replyStatus':'SENT','reply':{'data':{'reference':'" + token + "'}}}");
  }

  void addBatch(long timeMs, String streamId, int start, int end, boolean isAcknowledged) {
    String receipt = "'receipt':'" + streamId + timeMs + "'";
    String changes =
        IntStream.range(start, end)
            .mapToObj(
                position ->
                    "{'streamId':'%s','position':%d,'digest':''}".formatted(streamId, position))
            .collect(Collectors.joining(","));
    addSuccess(orders.groupPolls, timeMs, "{}", "{" + receipt + ",'changes':[" + changes + "]}");
    if (isAcknowledged) {
      addSuccess(orders.acknowledgements, timeMs + 10, "{" + receipt + "}", "{}");
    }
  }

  void addSuccess(
      List<Operation<JsonNode, JsonNode>> calls, long timeMs, String request, String response) {
    long nanos = MILLISECONDS.toNanos(timeMs);
    calls.add(
        new Operation<>(
            ORDER,
            Operation.Route.HTTP,
            parseJson(request),
            nanos,
            nanos + 1,
            parseJson(response),
            null));
  }

  private static String formatCompletion(String token) {
    return "{'leaseToken':'" + token + "','data':{}}";
  }

  private static JsonNode parseJson(String json) {
    return Json.parse(createPayload("", json).getData());
  }

  private static Decision.Builder createTimer(String name, long dueTimeMs) {
    return Decision.newBuilder()
        .setKind(DecisionKind.START_TIMER)
        .setName(name)
        .setDueTimeMs(dueTimeMs);
  }

  private static StreamRecord.Builder createRecord(
      RecordKind kind, long timeMs, String type, String json) {
    return StreamRecord.newBuilder()
        .setKind(kind)
        .setTimeMs(timeMs)
        .setPayload(createPayload(type, json));
  }
}
