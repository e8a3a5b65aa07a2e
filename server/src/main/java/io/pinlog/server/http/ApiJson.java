package io.pinlog.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Failures;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Traces;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;

/** The JSON forms that the HTTP API and the command line share. */
public final class ApiJson {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private ApiJson() {}

  /** Validates that {@code json} is one JSON value, and returns it as payload data. */
  public static ByteString parseData(ByteString json) {
    return ByteString.copyFromUtf8(
        JsonText.parseDocument(JsonText.stripByteOrderMark(json), JsonText::readRawValue)
            .toString());
  }

  public static ObjectNode formatSignal(SignalResponse response) {
    ObjectNode json = formatMessage(response);
    return response.hasReplyStatus()
        ? json.put("replyStatus", response.getReplyStatus().name().replace("REPLY_", ""))
        : json;
  }

  /** Only a closed workflow has a {@code state}. */
  public static ObjectNode formatResult(GetWorkflowResponse result) {
    return result.getHead().getStatus() == StreamStatus.STREAM_OPEN
        ? formatHead(result.getHead())
        : formatWorkflow(result);
  }

  public static ObjectNode formatWorkflow(GetWorkflowResponse response) {
    ObjectNode json = formatHead(response.getHead());
    if (response.getImporting()) {
      json.put("importing", true);
    }
    if (response.hasStateFailure()) {
      json.put("stateError", response.getStateFailure().getMessage());
    }
    if (response.hasTasks()) {
      json.setAll(RepairJson.formatTasks(response.getTasks()));
    }
    return response.getState().isEmpty()
        ? json.putNull("state")
        : putData(json, "state", response.getState());
  }

  /** Formats a head. Its {@code position} is that of the last record. */
  public static ObjectNode formatHead(StreamHead head) {
    ObjectNode json =
        NODES
            .objectNode()
            .put("streamId", head.getStreamId())
            .put("status", formatStatus(head))
            .put("position", head.getNextPosition() - 1)
            .put("logicVersion", head.getPin().getLogicVersion())
            .put("schemaVersion", head.getPin().getSchemaVersion());
    json.set("digest", formatHash(head.getDigest()));
    if (head.hasParking()) {
      json.set("parking", formatMessage(head.getParking()));
    }
    return json;
  }

  /** Returns {@code OPEN}, {@code PARKED} or, even if parked, the status of a closed workflow. */
  public static String formatStatus(StreamHead head) {
    return head.hasParking() && head.getStatus() == StreamStatus.STREAM_OPEN
        ? "PARKED"
        : head.getStatus().name().replace("STREAM_", "");
  }

  public static ObjectNode formatRecordPage(ReadStreamResponse page) {
    ObjectNode json = NODES.objectNode();
    ArrayNode records = json.putArray("records");
    for (int index = 0; index < page.getRecordsCount(); index++) {
      ObjectNode record = formatRecord(page.getRecords(index));
      records.add(
          page.getUpcastCount() == 0
              ? record
              : record.setAll(formatMessage(page.getUpcast(index))));
    }
    return page.hasNext() ? json.put("next", page.getNext()) : json.putNull("next");
  }

  public static ObjectNode formatChange(StreamChange change) {
    ObjectNode json = NODES.objectNode().put("streamId", change.getStreamId());
    json.setAll(formatRecord(change.getRecord()));
    return change.hasUpcast() ? json.setAll(formatMessage(change.getUpcast())) : json;
  }

  public static ObjectNode formatRecord(StreamRecord record) {
    ObjectNode json =
        NODES
            .objectNode()
            .put("position", record.getPosition())
            .put("epoch", record.getEpoch())
            .put("logIndex", record.getLogIndex());
    json.set("release", formatHash(record.getRelease()));
    json.put("requestId", record.getRequestId())
        .put("kind", record.getKind().name())
        .put("timeMs", record.getTimeMs());
    json.setAll(formatPayload(record.getPayload()));
    json.set("decisions", formatList(record.getDecisionsList(), ApiJson::formatDecision));
    json.set("digest", formatHash(record.getDigest()));
    if (record.hasDeliveredPayload()) {
      json.set("delivered", formatPayload(record.getDeliveredPayload()));
    }
    if (record.hasDeliveryId()) {
      json.setAll(DeliveryJson.formatId(record.getDeliveryId()));
    }
    if (!record.getCaller().isEmpty()) {
      json.put("caller", record.getCaller());
    }
    if (record.hasTrace()) {
      json.put("traceparent", Traces.formatParent(record.getTrace()))
          .put("tracestate", record.getTrace().getState());
    }
    if (record.getKind() == RecordKind.DELETED) {
      json.put("expired", record.getTombstone().getExpired())
          .put("archived", record.getTombstone().getArchiveNumber() > 0);
    }
    if (record.hasStateSample()) {
      json.putObject("stateSample")
          .put("checksum", HexFormat.of().toHexDigits(record.getStateSample().getChecksum()))
          .put("runtimeId", HexFormat.of().toHexDigits(record.getStateSample().getRuntimeId()));
    }
    if (!record.getPreviousState().isEmpty()) {
      putData(json, "previousState", record.getPreviousState());
    }
    if (record.hasReset()) {
      json.set("reset", RepairJson.formatSummary(record.getReset()));
    }
    if (record.hasPin()) {
      json.set("pin", formatMessage(record.getPin()));
    }
    return record.getTaskId().isEmpty() ? json : json.put("taskId", record.getTaskId());
  }

  /** Formats a payload with {@code data} if it is JSON, and with {@code dataBase64} otherwise. */
  public static ObjectNode formatPayload(Payload payload) {
    ObjectNode json =
        NODES
            .objectNode()
            .put("type", payload.getType())
            .put("schemaVersion", payload.getSchemaVersion());
    return putData(json, "data", payload.getData());
  }

  /** Formats a projection. Its {@code watermark} maps each partition's group ID to a log index. */
  public static ObjectNode formatProjection(ProjectionView view) {
    ObjectNode json = formatMessage(view.toBuilder().clearRows().clearNextKey().build());
    json.withArrayProperty("partitions")
        .forEach(partition -> ((ObjectNode) partition).remove(List.of("rows", "hasMore")));
    ObjectNode watermark = json.putObject("watermark");
    view.getPartitionsList()
        .forEach(
            partition ->
                watermark.put(String.valueOf(partition.getGroupId()), partition.getWatermark()));
    json.set(
        "rows",
        formatList(
            view.getRowsList(),
            row -> putData(NODES.objectNode().put("key", row.getKey()), "value", row.getValue())));
    return json.put("next", view.hasNextKey() ? view.getNextKey() : null);
  }

  /** Formats the failure of a request, as opposed to one that a result contains. */
  public static ObjectNode formatError(Failure failure) {
    return formatFailure(failure).put("final", failure.getFinal());
  }

  public static ObjectNode formatFailure(Failure failure) {
    ObjectNode json =
        NODES
            .objectNode()
            .put("code", failure.getCode().name())
            .put("message", failure.getMessage())
            .put("retryable", Failures.isRetryable(failure));
    return failure.getReason().isEmpty() ? json : json.put("reason", failure.getReason());
  }

  /**
   * Formats any message by its fields. Unlike protobuf's own mapping, 64-bit integers are numbers,
   * and bytes and node IDs ({@code fixed64}) are hexadecimal, or null if they are empty or 0.
   */
  public static ObjectNode formatMessage(Message message) {
    ObjectNode json = NODES.objectNode();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (!field.hasPresence() || message.hasField(field)) {
        json.set(field.getJsonName(), formatValue(field, message.getField(field)));
      }
    }
    return json;
  }

  public static <T> ArrayNode formatList(List<T> items, Function<T, ? extends JsonNode> formatter) {
    ArrayNode array = NODES.arrayNode(items.size());
    items.forEach(item -> array.add(formatter.apply(item)));
    return array;
  }

  public static ByteString parseCursor(String text) {
    return ByteString.copyFrom(Base64.getUrlDecoder().decode(text));
  }

  public static String formatCursor(ByteString cursor) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(cursor.toByteArray());
  }

  private static JsonNode formatValue(FieldDescriptor field, Object value) {
    return switch (value) {
      case List<?> items -> formatList(items, item -> formatValue(field, item));
      case Payload payload -> formatPayload(payload);
      case Decision decision -> formatDecision(decision);
      case StreamRecord record -> formatRecord(record);
      case Message message -> formatMessage(message);
      case ByteString bytes -> formatHash(bytes);
      case Long nodeId when field.getType() == FieldDescriptor.Type.FIXED64 ->
          nodeId == 0 ? NODES.nullNode() : NODES.textNode(ClusterMaps.formatNodeId(nodeId));
      case Long number -> NODES.numberNode(number);
      case Integer number -> NODES.numberNode(number);
      case Number number -> NODES.numberNode(number.doubleValue());
      case Boolean flag -> NODES.booleanNode(flag);
      default -> NODES.textNode(value.toString());
    };
  }

  static ObjectNode formatDecision(Decision decision) {
    ObjectNode json = NODES.objectNode().put("kind", decision.getKind().name());
    if (!decision.getName().isEmpty()) {
      json.put("name", decision.getName());
    }
    if (!decision.getBusinessKey().isEmpty()) {
      json.put("businessKey", decision.getBusinessKey());
    }
    if (decision.getDueTimeMs() != 0) {
      json.put("dueTimeMs", decision.getDueTimeMs());
    }
    return decision.hasPayload() ? json.setAll(formatPayload(decision.getPayload())) : json;
  }

  private static JsonNode formatHash(ByteString hash) {
    return hash.isEmpty() ? NODES.nullNode() : NODES.textNode(Hashes.formatHex(hash));
  }

  static ObjectNode putData(ObjectNode json, String name, ByteString data) {
    try {
      // In valid JSON a line break is whitespace. Replacing it keeps each record on one line.
      String text = JsonText.readStoredValue(data);
      return json.putRawValue(name, new RawValue(text.replace('\n', ' ').replace('\r', ' ')));
    } catch (PinlogException e) {
      return json.putNull(name)
          .put(name + "Base64", Base64.getEncoder().encodeToString(data.toByteArray()));
    }
  }
}
