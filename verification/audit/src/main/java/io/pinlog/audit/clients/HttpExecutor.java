package io.pinlog.audit.clients;

import static io.pinlog.local.cluster.Polling.sleepFor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Parking;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Executes the typed clients' requests on one node's HTTP API, as docs/reference/http-api.md
 * defines it.
 */
record HttpExecutor(HttpClient http, String address, Duration timeout) implements RequestExecutor {
  /** Blocks, and throws a {@link PinlogException} instead of returning a failed future. */
  @Override
  public CompletableFuture<Response> execute(Request request) {
    Response.Builder response = Response.newBuilder();
    if (request.getWorkflow().hasSignal()) {
      response.getWorkflowBuilder().setSignal(sendSignal(request.getWorkflow().getSignal()));
    } else if (request.getWorkflow().hasGet()) {
      response
          .getWorkflowBuilder()
          .setWorkflow(getWorkflow(request.getWorkflow().getGet().getStreamId()));
    } else if (request.getStoreQuery().hasReadStream()) {
      response.getStoreBuilder().setReadStream(readStream(request.getStoreQuery().getReadStream()));
    } else if (request.getStoreCommand().hasAppend()) {
      response.getStoreBuilder().setAppend(appendRecords(request.getStoreCommand().getAppend()));
    } else {
      throw new IllegalArgumentException("No HTTP route is mapped for " + request);
    }
    return CompletableFuture.completedFuture(response.build());
  }

  /** Sends a POST if there is a body, and otherwise a GET. */
  JsonNode sendRequest(String path, @Nullable JsonNode body) {
    return sendRequest(body == null ? "GET" : "POST", path, body);
  }

  /** Returns the data of the server-sent events that arrive within {@code duration}. */
  List<String> readEvents(String path, long lastEventId, Duration duration) {
    HttpRequest.Builder request = createRequest(path).header("Accept", "text/event-stream");
    if (lastEventId >= 0) {
      request.header("Last-Event-ID", Long.toString(lastEventId));
    }
    ByteString.Output output = ByteString.newOutput();
    CompletableFuture<HttpResponse<Void>> exchange =
        http.sendAsync(
            request.build(),
            HttpResponse.BodyHandlers.ofByteArrayConsumer(
                bytes -> bytes.ifPresent(chunk -> output.write(chunk, 0, chunk.length))));
    sleepFor(duration);
    exchange.cancel(true);
    String text = output.toByteString().toStringUtf8();
    // An empty line ends an event.
    return text.substring(0, text.lastIndexOf("\n\n") + 1)
        .lines()
        .filter(line -> line.startsWith("data: "))
        .map(line -> line.substring("data: ".length()))
        .toList();
  }

  JsonNode sendRequest(String method, String path, @Nullable JsonNode body) {
    HttpRequest.Builder request =
        createRequest(path)
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofString(body.toString()));
    CompletableFuture<HttpResponse<byte[]>> exchange =
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    HttpResponse<byte[]> response;
    try {
      response = Uninterruptibles.getUninterruptibly(exchange, timeout);
    } catch (ExecutionException | TimeoutException e) {
      exchange.cancel(true);
      throw new PinlogException(ErrorCode.UNAVAILABLE, address + ": " + e, e);
    }
    JsonNode json = Json.parse(ByteString.copyFrom(response.body()));
    if (response.statusCode() >= 300) {
      throw new PinlogException(
          Failure.newBuilder()
              .setCode(ErrorCode.valueOf(json.required("code").asText()))
              .setMessage(json.required("message").asText())
              .setReason(json.path("reason").asText())
              .setFinal(json.path("final").asBoolean())
              .build());
    }
    return json;
  }

  static StreamRecord decodeRecord(JsonNode json) {
    StreamRecord.Builder record = StreamRecord.newBuilder();
    if (json.has("deliveryId")) {
      record.setDeliveryId(
          Deliveries.parseId(
              json.required("sender").asText(), json.required("deliveryId").asText()));
    }
    if (json.has("stateSample")) {
      record
          .getStateSampleBuilder()
          .setChecksum(HexFormat.fromHexDigits(json.requiredAt("/stateSample/checksum").asText()))
          .setRuntimeId(
              HexFormat.fromHexDigits(json.requiredAt("/stateSample/runtimeId").asText()));
    }
    if (json.has("previousState")) {
      record.setPreviousState(ByteString.copyFromUtf8(json.required("previousState").toString()));
    }
    return record
        .setPosition(json.required("position").longValue())
        .setEpoch(json.required("epoch").longValue())
        .setLogIndex(json.required("logIndex").longValue())
        .setRelease(decodeHex(json.path("release")))
        .setRequestId(json.path("requestId").asText(""))
        .setTimeMs(json.required("timeMs").longValue())
        .setDigest(decodeHex(json.path("digest")))
        .setPayload(
            Payload.newBuilder()
                .setType(json.path("type").asText(""))
                .setSchemaVersion(json.path("schemaVersion").intValue())
                .setData(
                    ByteString.copyFromUtf8(
                        json.hasNonNull("data") ? json.path("data").toString() : "")))
        .build();
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create("http://" + address + "/v1/" + path));
  }

  private SignalResponse sendSignal(SignalRequest signal) {
    JsonNode json =
        sendRequest(
            "workflows/" + signal.getStreamId() + "/signals",
            encodeEvent(signal.getRequestId(), signal.getPayload()));
    return SignalResponse.newBuilder()
        .setPosition(json.required("position").longValue())
        .setEpoch(json.required("epoch").longValue())
        .setLogicVersion(json.required("logicVersion").intValue())
        .setDigest(decodeHex(json.required("digest")))
        .build();
  }

  private GetWorkflowResponse getWorkflow(String streamId) {
    JsonNode json = sendRequest("workflows/" + streamId, null);
    StreamHead.Builder head =
        StreamHead.newBuilder()
            .setNextPosition(json.required("position").longValue() + 1)
            .setDigest(decodeHex(json.required("digest")))
            .setPin(Pin.newBuilder().setLogicVersion(json.required("logicVersion").intValue()));
    if (json.required("status").asText().equals("PARKED")) {
      head.setParking(Parking.getDefaultInstance());
    }
    return GetWorkflowResponse.newBuilder()
        .setHead(head)
        .setState(ByteString.copyFromUtf8(json.path("state").toString()))
        .build();
  }

  private ReadStreamResponse readStream(ReadStreamRequest read) {
    JsonNode json =
        sendRequest(
            "streams/"
                + read.getStreamId()
                + "?from="
                + read.getFromPosition()
                + "&limit="
                + read.getMaxRecordCount(),
            null);
    ReadStreamResponse.Builder page = ReadStreamResponse.newBuilder();
    json.required("records").forEach(stored -> page.addRecords(decodeRecord(stored)));
    if (json.hasNonNull("next")) {
      page.setNext(json.path("next").longValue());
    }
    return page.build();
  }

  private AppendResponse appendRecords(AppendRequest append) {
    ObjectNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("epoch", append.getEpoch())
            .put("expectedPosition", append.getExpectedPosition());
    for (StreamRecord event : append.getRecordsList()) {
      body.withArrayProperty("records").add(encodeEvent(event.getRequestId(), event.getPayload()));
    }
    JsonNode json = sendRequest("streams/" + append.getStreamId() + "/records", body);
    return AppendResponse.newBuilder()
        .setPosition(json.required("position").longValue())
        .setEpoch(json.required("epoch").longValue())
        .setLogIndex(json.required("logIndex").longValue())
        .setDuplicate(json.required("duplicate").booleanValue())
        .build();
  }

  private static JsonNode encodeEvent(String requestId, Payload payload) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("requestId", requestId)
        .put("type", payload.getType())
        .put("schemaVersion", payload.getSchemaVersion())
        .set("data", Json.parse(payload.getData()));
  }

  private static ByteString decodeHex(JsonNode json) {
    return ByteString.fromHex(json.asText(""));
  }
}
