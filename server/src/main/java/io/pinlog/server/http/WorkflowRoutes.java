package io.pinlog.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.StreamIds;
import io.pinlog.api.Traces;
import io.pinlog.api.v1.CancelWorkflowRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FailDeliveryRequest;
import io.pinlog.api.v1.GetProjectionRequest;
import io.pinlog.api.v1.GetResultRequest;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.ListRowsRequest;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.client.Futures;
import io.pinlog.server.limits.RequestBudgets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** The routes that a worker answers: workflows and projections. */
final class WorkflowRoutes {
  private static final int DEFAULT_WAIT_MS = 10_000;
  private static final int MAX_WAIT_MS = 20_000;

  private static final int MAX_BATCH_REPLY_BYTES = 4 << 20;
  private static final int MAX_BATCH_SIGNAL_COUNT = 1_000;

  /** The JSON of a signal in a batch is longer. */
  private static final int MIN_SIGNAL_BYTES = 32;

  private static final List<String> BATCH_SIGNAL_FIELDS =
      List.of("key", "requestId", "type", "schemaVersion", "data", "finalIfNotCutOver");

  private WorkflowRoutes() {}

  static void addRoutes(RouteTable routes) {
    routes.addNonBlockingRoute(
        POST, "/v1/workflows/{type}/{key}/signals", WorkflowRoutes::sendSignal, "waitMs");
    routes.addRoute(
        GET,
        "/v1/workflows/{type}/{key}/result",
        WorkflowRoutes::getResultOrWorkflow,
        "waitMs",
        "firstTaskId");
    routes.addJsonRoute(
        POST, "/v1/workflows/{type}/{key}/request-cancel", WorkflowRoutes::requestCancellation);
    routes.addJsonRoute(POST, "/v1/signals/{type}", WorkflowRoutes::sendSignals);
    routes.addJsonRoute(POST, "/v1/workflows/{type}/{key}/cancel", WorkflowRoutes::cancelWorkflow);
    routes.addJsonRoute(POST, "/v1/workflows/{type}/{key}/unpark", WorkflowRoutes::unparkWorkflow);
    routes.addJsonRoute(
        GET, "/v1/workflows/{type}/{key}", WorkflowRoutes::getWorkflow, "firstTaskId");
    RepairRoutes.addRoutes(routes);
    routes.addJsonRoute(
        POST, "/v1/workflows/{type}/{key}/fail-delivery", WorkflowRoutes::failDelivery);
    routes.addJsonRoute(
        GET,
        "/v1/deliveries",
        WorkflowRoutes::listDeliveries,
        "refused",
        "sender",
        "receiver",
        "limit",
        "cursor");
    routes.addJsonRoute(GET, "/v1/projections/{name}", WorkflowRoutes::getProjection);
    routes.addJsonRoute(
        GET,
        "/v1/projections/{name}/rows",
        WorkflowRoutes::listRows,
        "after",
        "limit",
        "allowIncomplete");
    routes.addJsonRoute(
        GET, "/v1/projections/{name}/rows/{key}", WorkflowRoutes::getRow, "allowIncomplete");
    routes.addJsonRoute(
        GET,
        "/v1/projections/{name}/applied/{type}/{key}",
        WorkflowRoutes::awaitRecord,
        "position",
        "timeoutMs",
        "allowIncomplete");
  }

  private static CompletableFuture<JsonNode> sendSignal(HttpCall call) {
    InputFields body =
        call.parseBody("requestId", "type", "schemaVersion", "data", "finalIfNotCutOver");
    SignalRequest signal = parseSignal(call, call.getPathValue(1), body);
    return call.forwarder()
        .startSignal(signal.toBuilder().setWaitMs(getWaitMs(call)).build())
        .thenCompose(
            response ->
                CompletableFuture.supplyAsync(
                    () -> ApiJson.formatSignal(response),
                    response.getSerializedSize() <= RequestBudgets.MAX_INLINE_BYTES
                        ? Runnable::run
                        : Thread::startVirtualThread));
  }

  /** Parses every signal before it sends any. Each then succeeds or fails by itself. */
  private static JsonNode sendSignals(HttpCall call) {
    String streamType = call.getPathValue(1);
    StreamIds.validateName("stream type", streamType);
    List<SignalRequest> signals =
        call.forwarder()
            .admitSignals(
                streamType,
                call.body().size(),
                Math.min(MAX_BATCH_SIGNAL_COUNT, call.body().size() / MIN_SIGNAL_BYTES),
                () -> parseSignals(call, streamType));
    AtomicLong responseBytes = new AtomicLong();
    List<CompletableFuture<SignalResponse>> results =
        signals.stream()
            .map(call.forwarder()::startSignal)
            .map(result -> result.thenApply(step -> countResponse(responseBytes, step)))
            .toList();
    ObjectNode response = JsonText.MAPPER.createObjectNode();
    ArrayNode items = response.putArray("results");
    List<PinlogException> denials = new ArrayList<>();
    for (CompletableFuture<SignalResponse> result : results) {
      try {
        items.add(ApiJson.formatSignal(Futures.await(result)));
      } catch (PinlogException e) {
        items.addObject().set("error", ApiJson.formatError(e.getFailure()));
        if (e.getCode() == ErrorCode.UNAUTHENTICATED
            || e.getCode() == ErrorCode.PERMISSION_DENIED) {
          denials.add(e);
        }
      }
    }
    if (!denials.isEmpty() && denials.size() == results.size()) {
      throw denials.getFirst();
    }
    return response;
  }

  private static List<SignalRequest> parseSignals(HttpCall call, String streamType) {
    return call.parseBody("signals")
        .getObjects(
            "signals",
            BATCH_SIGNAL_FIELDS,
            MAX_BATCH_SIGNAL_COUNT,
            fields -> parseSignal(call, streamType + "/" + fields.getString("key"), fields));
  }

  private static SignalResponse countResponse(AtomicLong totalBytes, SignalResponse step) {
    if (step.hasReply() && totalBytes.addAndGet(step.getSerializedSize()) > MAX_BATCH_REPLY_BYTES) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "The signal is stored, but the batch's replies exceed %d bytes; send it again for its reply"
              .formatted(MAX_BATCH_REPLY_BYTES));
    }
    return step;
  }

  private static SignalRequest parseSignal(HttpCall call, String streamId, InputFields fields) {
    return SignalRequest.newBuilder()
        .setStreamId(streamId)
        .setRequestId(fields.getString("requestId"))
        .setPayload(fields.getPayload())
        .setFinalIfNotCutOver(fields.getFlag("finalIfNotCutOver"))
        .setTraceparent(call.getHeader(Traces.PARENT_HEADER))
        .setTracestate(call.getHeader(Traces.STATE_HEADER))
        .build();
  }

  /** Without waitMs, the path is also the query of a workflow whose key ends in /result. */
  private static FullHttpResponse getResultOrWorkflow(HttpCall call) {
    String queriedId = call.getPathValue(1) + "/result";
    if (!call.query().hasField("waitMs")
        && StreamIds.getKey(queriedId).length() <= Protocol.MAX_KEY_LENGTH) {
      try {
        return HttpResponses.createJsonResponse(queryWorkflow(call, queriedId));
      } catch (PinlogException e) {
        if (e.getCode() != ErrorCode.NOT_FOUND) {
          throw e;
        }
      }
    }
    var request =
        GetResultRequest.newBuilder().setStreamId(call.getPathValue(1)).setWaitMs(getWaitMs(call));
    GetWorkflowResponse result = call.forwarder().getResult(request.build());
    return HttpResponses.createJsonResponse(ApiJson.formatResult(result))
        .setStatus(
            result.getHead().getStatus() == StreamStatus.STREAM_OPEN
                ? HttpResponseStatus.ACCEPTED
                : HttpResponseStatus.OK);
  }

  private static int getWaitMs(HttpCall call) {
    return Ints.saturatedCast(call.query().getLong("waitMs", 0));
  }

  private static JsonNode cancelWorkflow(HttpCall call) {
    return ApiJson.formatSignal(call.forwarder().cancelWorkflow(parseCancellation(call)));
  }

  private static JsonNode requestCancellation(HttpCall call) {
    return ApiJson.formatSignal(call.forwarder().requestCancellation(parseCancellation(call)));
  }

  private static CancelWorkflowRequest parseCancellation(HttpCall call) {
    InputFields body = call.parseBody("requestId", "reason");
    return CancelWorkflowRequest.newBuilder()
        .setStreamId(call.getPathValue(1))
        .setRequestId(body.getString("requestId"))
        .setTraceparent(call.getHeader(Traces.PARENT_HEADER))
        .setTracestate(call.getHeader(Traces.STATE_HEADER))
        .setReason(body.getString("reason", ""))
        .build();
  }

  private static JsonNode unparkWorkflow(HttpCall call) {
    call.parseBody();
    return ApiJson.formatWorkflow(call.forwarder().unparkWorkflow(call.getPathValue(1)));
  }

  private static JsonNode getWorkflow(HttpCall call) {
    return queryWorkflow(call, call.getPathValue(1));
  }

  private static JsonNode queryWorkflow(HttpCall call, String streamId) {
    var request =
        GetWorkflowRequest.newBuilder()
            .setStreamId(streamId)
            .setIncludeTasks(true)
            .setFirstTaskId(call.query().getString("firstTaskId", ""));
    return ApiJson.formatWorkflow(call.forwarder().getWorkflow(request.build()));
  }

  private static JsonNode listDeliveries(HttpCall call) {
    InputFields query = call.query();
    var request =
        ListDeliveriesRequest.newBuilder()
            .setRefused(query.getFlag("refused"))
            .setSender(query.getString("sender", ""))
            .setReceiver(query.getString("receiver", ""))
            .setMaxDeliveryCount(query.getInt("limit", 0));
    if (query.hasField("cursor")) {
      request.setCursor(query.decodeString("cursor", "a page's cursor", ApiJson::parseCursor));
    }
    return DeliveryJson.formatPage(call.forwarder().listDeliveries(request.build()));
  }

  private static JsonNode failDelivery(HttpCall call) {
    InputFields body = call.parseBody("deliveryId", "reason", "requestId");
    var request =
        FailDeliveryRequest.newBuilder()
            .setId(Deliveries.parseId(call.getPathValue(1), body.getString("deliveryId")))
            .setRequestId(body.getString("requestId", ""))
            .setReason(body.getString("reason", ""));
    return DeliveryJson.formatDelivery(call.forwarder().failDelivery(request.build()));
  }

  private static JsonNode getProjection(HttpCall call) {
    return readProjection(call, GetProjectionRequest.newBuilder());
  }

  private static JsonNode awaitRecord(HttpCall call) {
    InputFields query = call.query();
    String streamId = call.getPathValue(2);
    var headRead = ReadStreamRequest.newBuilder().setStreamId(streamId).setMaxRecordCount(1);
    long position =
        query.hasField("position")
            ? query.getLong("position")
            : call.forwarder().readStream(headRead.build()).getHead().getNextPosition() - 1;
    Duration timeout =
        Duration.ofMillis(Math.min(query.getLong("timeoutMs", DEFAULT_WAIT_MS), MAX_WAIT_MS));
    return ApiJson.formatProjection(
        call.forwarder()
            .awaitProjection(
                call.getPathValue(1),
                streamId,
                position,
                timeout,
                query.getFlag("allowIncomplete")));
  }

  private static JsonNode getRow(HttpCall call) {
    return readProjection(call, GetProjectionRequest.newBuilder().setKey(call.getPathValue(2)));
  }

  private static JsonNode listRows(HttpCall call) {
    InputFields query = call.query();
    var page = ListRowsRequest.newBuilder().setMaxRowCount(query.getInt("limit", 0));
    if (query.hasField("after")) {
      String after = query.getString("after");
      page.setAfterKey(
          RowCursors.isEncoded(after)
              ? query.decodeString("after", "a page's next", RowCursors::decodeKey)
              : after);
    }
    ObjectNode json = readProjection(call, GetProjectionRequest.newBuilder().setListRows(page));
    String nextKey = json.path("next").asText("");
    return RowCursors.needsEncoding(nextKey)
        ? json.put("next", RowCursors.encodeKey(nextKey))
        : json;
  }

  private static ObjectNode readProjection(HttpCall call, GetProjectionRequest.Builder request) {
    return ApiJson.formatProjection(
        call.forwarder()
            .getProjection(
                request
                    .setName(call.getPathValue(1))
                    .setAllowIncomplete(call.query().getFlag("allowIncomplete"))
                    .build()));
  }
}
