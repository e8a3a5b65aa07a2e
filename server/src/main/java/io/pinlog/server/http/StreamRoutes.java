package io.pinlog.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.handler.codec.http.FullHttpResponse;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.AcquireStreamRequest;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.SubscribeRequest;
import io.pinlog.api.v1.SubscriptionCheckpoint;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.api.v1.SubscriptionPage;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.server.forward.SubscriptionReader;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The routes that a partition answers: reads, lists, appends, handoffs and subscriptions. */
final class StreamRoutes {
  private static final long MAX_WAIT_MS = 60_000;
  private static final List<String> SEARCH_FIELDS =
      List.of("where", "count", "consistent", "allowIncomplete");
  private static final List<String> RECORD_FIELDS =
      List.of("requestId", "type", "schemaVersion", "data", "dataBase64");

  private StreamRoutes() {}

  static void addRoutes(RouteTable routes) {
    routes.addRoute(
        GET,
        "/v1/streams/{type}/{key}/events",
        StreamRoutes::openEventsOrReadStream,
        "from",
        "limit",
        "upcast",
        "archived");
    routes.addJsonRoute(
        GET,
        "/v1/streams/{type}/{key}",
        call -> readStream(call, call.getPathValue(1)),
        "from",
        "limit",
        "upcast",
        "archived");
    routes.addJsonRoute(POST, "/v1/streams/{type}/{key}/records", StreamRoutes::appendRecords);
    routes.addJsonRoute(POST, "/v1/streams/{type}/{key}/handoff", StreamRoutes::handOff);
    routes.addJsonRoute(
        GET,
        "/v1/changes",
        call -> readChanges(call, call.query()),
        "types",
        "from",
        "cursor",
        "waitMs",
        "upcast");
    // The cursor of more than about 1,000 partitions exceeds the request line.
    routes.addJsonRoute(
        POST,
        "/v1/changes",
        call -> readChanges(call, call.parseBody("cursor")),
        "types",
        "from",
        "waitMs",
        "upcast");
    List<String> filters =
        List.of("type", "logicVersion", "status", "failing", "prefix", "cursor", "limit");
    routes.addJsonRoute(
        GET, "/v1/streams", call -> listStreams(call, "streams"), filters.toArray(String[]::new));
    routes.addJsonRoute(
        GET,
        "/v1/workflows",
        call -> listStreams(call, "workflows"),
        Stream.concat(filters.stream(), SEARCH_FIELDS.stream()).toArray(String[]::new));
  }

  /** Parses a subscription's {@code from}, which is by default the earliest record. */
  static boolean isFromLatest(InputFields fields) {
    return fields.hasField("from")
        && fields.decodeString(
            "from",
            "earliest or latest",
            text ->
                switch (text.toLowerCase(Locale.ROOT)) {
                  case "earliest" -> false;
                  case "latest" -> true;
                  default -> throw new IllegalArgumentException(text);
                });
  }

  /** The same URL also reads a stream whose key ends with /events. */
  private static FullHttpResponse openEventsOrReadStream(HttpCall call) {
    String streamId = call.getPathValue(1);
    if (!EventStream.isRequested(call)) {
      try {
        return HttpResponses.createJsonResponse(readStream(call, streamId + "/events"));
      } catch (PinlogException e) {
        if (e.getCode() != ErrorCode.NOT_FOUND
            || !Futures.await(new StoreClient(call.forwarder().getExecutor()).loadHead(streamId))
                .hasHead()) {
          throw e;
        }
      }
    }
    return EventStream.open(call, streamId);
  }

  private static JsonNode readStream(HttpCall call, String streamId) {
    ReadStreamResponse page =
        call.forwarder()
            .readStream(
                ReadStreamRequest.newBuilder()
                    .setStreamId(streamId)
                    .setFromPosition(call.query().getLong("from", 0))
                    .setUpcast(call.query().getFlag("upcast"))
                    .setArchived(call.query().getFlag("archived"))
                    .setMaxRecordCount(call.query().getInt("limit", 0))
                    .build());
    return ApiJson.formatRecordPage(page).set("head", ApiJson.formatHead(page.getHead()));
  }

  private static JsonNode appendRecords(HttpCall call) {
    InputFields body = call.parseBody("epoch", "expectedPosition", "records");
    return ApiJson.formatMessage(
        call.forwarder()
            .appendRecords(
                AppendRequest.newBuilder()
                    .setStreamId(call.getPathValue(1))
                    .setEpoch(body.getLong("epoch"))
                    .setExpectedPosition(body.getLong("expectedPosition"))
                    .setUseClusterTime(true)
                    .addAllRecords(
                        body.getObjects(
                            "records",
                            RECORD_FIELDS,
                            Protocol.MAX_APPEND_RECORD_COUNT,
                            StreamRoutes::parseRecord))
                    .build()));
  }

  private static StreamRecord parseRecord(InputFields fields) {
    return StreamRecord.newBuilder()
        .setRequestId(fields.getString("requestId"))
        .setPayload(fields.getPayload())
        .setTimeMs(System.currentTimeMillis())
        .build();
  }

  private static JsonNode handOff(HttpCall call) {
    InputFields body = call.parseBody("owner", "requestId", "expectedEpoch");
    String streamId = call.getPathValue(1);
    String owner = body.getString("owner");
    if (!body.hasField("requestId") && !body.hasField("expectedEpoch")) {
      return ApiJson.formatMessage(
          call.forwarder()
              .acquireStream(
                  AcquireStreamRequest.newBuilder().setStreamId(streamId).setOwner(owner).build()));
    }
    return ApiJson.formatMessage(
        call.forwarder()
            .handOff(
                HandoffRequest.newBuilder()
                    .setStreamId(streamId)
                    .setNewOwner(owner)
                    .setRequestId(body.getString("requestId"))
                    .setExpectedEpoch(body.getLong("expectedEpoch"))
                    .build()));
  }

  private static JsonNode listStreams(HttpCall call, String collection) {
    InputFields query = call.query();
    ListStreamsRequest.Builder request =
        ListStreamsRequest.newBuilder()
            .setStreamType(query.getString("type", ""))
            .setMaxStreamCount(query.getInt("limit", 0));
    request
        .setFailingOnly(query.getFlag("failing"))
        .setStreamIdPrefix(query.getString("prefix", ""));
    if (query.hasField("logicVersion")) {
      request.addLogicVersions(query.getInt("logicVersion"));
    }
    if (query.hasField("status")) {
      request.mergeFrom(
          query.<ListStreamsRequest>decodeString(
              "status", "OPEN, PARKED, COMPLETED or CANCELLED", StreamRoutes::parseStatusFilter));
    }
    if (query.hasField("cursor")) {
      request.setCursor(query.decodeString("cursor", "a page's cursor", ApiJson::parseCursor));
    }
    if (SEARCH_FIELDS.stream().anyMatch(query::hasField)) {
      var search =
          SearchJson.createRequest(request.build(), query.getString("where"))
              .setCount(query.getFlag("count"))
              .setConsistent(query.getFlag("consistent"))
              .setAllowIncomplete(query.getFlag("allowIncomplete"));
      return SearchJson.formatPage(call.forwarder().searchWorkflows(search.build()));
    }
    ListStreamsResponse page = call.forwarder().listStreams(request.build());
    // The store counts a parked stream as open, but its status in JSON is PARKED.
    List<StreamHead> heads =
        page.getHeadsList().stream()
            .filter(
                head ->
                    request.getStatusesCount() == 0 || !ApiJson.formatStatus(head).equals("PARKED"))
            .toList();
    ObjectNode json = JsonText.MAPPER.createObjectNode();
    json.set(collection, ApiJson.formatList(heads, ApiJson::formatHead));
    return json.put(
        "cursor", page.getCursor().isEmpty() ? null : ApiJson.formatCursor(page.getCursor()));
  }

  private static ListStreamsRequest parseStatusFilter(String text) {
    String status = text.toUpperCase(Locale.ROOT);
    ListStreamsRequest.Builder filter = ListStreamsRequest.newBuilder();
    return status.equals("PARKED")
        ? filter.setParkedOnly(true).build()
        : filter.addStatuses(StreamStatus.valueOf("STREAM_" + status)).build();
  }

  private static JsonNode readChanges(HttpCall call, InputFields cursorFields) {
    InputFields query = call.query();
    Duration idleTimeout = Duration.ofMillis(Math.min(query.getLong("waitMs", 0), MAX_WAIT_MS));
    SubscribeRequest.Builder request =
        SubscribeRequest.newBuilder()
            .setFromLatest(isFromLatest(query))
            .setUpcast(query.getFlag("upcast"))
            .addAllStreamTypes(
                Splitter.on(',').omitEmptyStrings().split(query.getString("types", "")));
    if (!cursorFields.getString("cursor", "").isEmpty()) {
      request.setCheckpoint(
          cursorFields.<SubscriptionCheckpoint>decodeString(
              "cursor", "a page's cursor", StreamRoutes::parseCheckpoint));
    }
    try (SubscriptionReader reader = call.forwarder().openSubscription(request.build())) {
      SubscriptionPage page = reader.readSinglePage(idleTimeout);
      ObjectNode json = JsonText.MAPPER.createObjectNode();
      json.set("changes", ApiJson.formatList(page.getChangesList(), ApiJson::formatChange));
      json.set(
          "watermarks",
          ApiJson.formatList(page.getCheckpoint().getCursorsList(), StreamRoutes::formatWatermark));
      return json.put("caughtUp", page.getCaughtUp())
          .put("cursor", ApiJson.formatCursor(page.getCheckpoint().toByteString()));
    }
  }

  private static JsonNode formatWatermark(SubscriptionCursor cursor) {
    ObjectNode json = JsonText.MAPPER.createObjectNode();
    json.set("slots", ApiJson.formatMessage(cursor.getSlots()));
    return json.put("logIndex", cursor.getLowIndex());
  }

  private static SubscriptionCheckpoint parseCheckpoint(String text) {
    try {
      return SubscriptionCheckpoint.parseFrom(ApiJson.parseCursor(text));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
