package io.pinlog.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.pinlog.api.EffectRequests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.CompleteEffectRequest;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FailEffectRequest;
import io.pinlog.api.v1.HeartbeatEffectRequest;
import io.pinlog.api.v1.PollEffectsRequest;
import io.pinlog.client.EffectClient;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** The routes of remote effects. */
final class EffectRoutes {
  private static final String PATH = "/v1/effects/{type}/{name}";
  private static final int DEFAULT_WAIT_MS = 20_000;

  private EffectRoutes() {}

  static void addRoutes(RouteTable routes) {
    routes.addJsonRoute(POST, PATH + "/poll", EffectRoutes::pollEffects, "waitMs");
    routes.addJsonRoute(POST, PATH + "/heartbeat", EffectRoutes::sendHeartbeat);
    routes.addJsonRoute(POST, PATH + "/complete", EffectRoutes::completeEffect);
    routes.addJsonRoute(POST, PATH + "/fail", EffectRoutes::failEffect);
    routes.addJsonRoute(
        GET, PATH, call -> ApiJson.formatMessage(callEffect(call, EffectClient::getStatus)));
  }

  private static JsonNode pollEffects(HttpCall call) {
    InputFields body = call.parseBody("worker", "maxCount", "waitMs");
    if (body.hasField("waitMs") && call.query().hasField("waitMs")) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected waitMs in the body or in the query, found both");
    }
    int maxCount = body.getInt("maxCount", 1);
    if (maxCount == 0) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Field \"maxCount\": expected an integer in 1..%d, found 0"
              .formatted(EffectRequests.MAX_POLL_COUNT));
    }
    var request =
        PollEffectsRequest.newBuilder()
            .setEffect(getName(call))
            .setWorker(body.getString("worker", ""))
            .setMaxCount(maxCount)
            .setWaitMs(
                Ints.saturatedCast(
                    body.getLong("waitMs", call.query().getLong("waitMs", DEFAULT_WAIT_MS))));
    return EffectJson.formatLeases(call.forwarder().pollEffects(request.build()).getEffectsList());
  }

  private static JsonNode sendHeartbeat(HttpCall call) {
    InputFields body = call.parseBody("leaseToken", "extendMs", "progress");
    HeartbeatEffectRequest request =
        HeartbeatEffectRequest.newBuilder()
            .setLeaseToken(body.getString("leaseToken"))
            .setExtendMs(body.getLong("extendMs", 0))
            .setProgress(body.hasField("progress") ? body.getJson("progress") : ByteString.EMPTY)
            .build();
    return ApiJson.formatMessage(callEffect(call, effects -> effects.sendHeartbeat(request)));
  }

  private static JsonNode completeEffect(HttpCall call) {
    InputFields body = call.parseBody("leaseToken", "type", "schemaVersion", "data", "noEvent");
    var request =
        CompleteEffectRequest.newBuilder()
            .setLeaseToken(body.getString("leaseToken"))
            .setNoEvent(body.getFlag("noEvent"));
    if (Stream.of("type", "schemaVersion", "data").anyMatch(body::hasField)) {
      request.setResult(body.getPayload());
    }
    return EffectJson.formatCompletion(
        callEffect(call, effects -> effects.completeEffect(request.build())));
  }

  private static JsonNode failEffect(HttpCall call) {
    InputFields body = call.parseBody("leaseToken", "message", "nonRetryable", "retryAfterMs");
    var request =
        FailEffectRequest.newBuilder()
            .setLeaseToken(body.getString("leaseToken"))
            .setMessage(body.getString("message"))
            .setNonRetryable(body.getFlag("nonRetryable"));
    if (body.hasField("retryAfterMs")) {
      request.setRetryAfterMs(body.getLong("retryAfterMs"));
    }
    return ApiJson.formatMessage(callEffect(call, effects -> effects.failEffect(request.build())));
  }

  private static <T extends Message> T callEffect(
      HttpCall call, Function<EffectClient, CompletableFuture<T>> operation) {
    return call.forwarder().callEffect(getName(call), operation);
  }

  private static EffectName getName(HttpCall call) {
    return EffectRequests.createName(call.getPathValue(1), call.getPathValue(2));
  }
}
