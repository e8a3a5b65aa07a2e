package io.pinlog.benchmarks.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.WorkflowResponse;
import io.pinlog.local.cluster.NodeHttp;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Sends a share of the signals over HTTP to random nodes, as callers behind a load balancer do.
 * Such a caller repeats a request at another node after a timeout or a retryable error.
 */
final class HttpCallers implements RequestExecutor {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final HttpClient client = NodeHttp.createClient();
  private final RequestExecutor otherRequests;
  private final List<String> addresses;
  private final int percent;

  HttpCallers(RequestExecutor otherRequests, List<String> addresses, int percent) {
    this.otherRequests = otherRequests;
    this.addresses = addresses;
    this.percent = percent;
  }

  @Override
  public CompletableFuture<Response> execute(Request request) {
    if (!request.getWorkflow().hasSignal() || ThreadLocalRandom.current().nextInt(100) >= percent) {
      return otherRequests.execute(request);
    }
    CompletableFuture<Response> result = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            SignalResponse response = sendSignal(request.getWorkflow().getSignal());
            result.complete(
                Response.newBuilder()
                    .setWorkflow(WorkflowResponse.newBuilder().setSignal(response))
                    .build());
          } catch (InterruptedException | RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  private SignalResponse sendSignal(SignalRequest signal) throws InterruptedException {
    String body =
        "{\"requestId\":\"%s\",\"type\":\"%s\",\"schemaVersion\":%d,\"data\":%s}"
            .formatted(
                signal.getRequestId(),
                signal.getPayload().getType(),
                signal.getPayload().getSchemaVersion(),
                signal.getPayload().getData().toStringUtf8());
    long deadlineNanos = System.nanoTime() + UpgradeLoad.REQUEST_TIMEOUT.toNanos();
    while (true) {
      try {
        return sendAttempt(signal.getStreamId(), body);
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new PinlogException(ErrorCode.UNAVAILABLE, "The last HTTP attempt failed: " + e, e);
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  /** Throws {@link IOException} if the attempt may be repeated. */
  private SignalResponse sendAttempt(String streamId, String body)
      throws IOException, InterruptedException {
    String address = addresses.get(ThreadLocalRandom.current().nextInt(addresses.size()));
    HttpResponse<String> response =
        client.send(
            HttpRequest.newBuilder(
                    URI.create("http://%s/v1/workflows/%s/signals".formatted(address, streamId)))
                .timeout(ATTEMPT_TIMEOUT)
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    JsonNode json = MAPPER.readTree(response.body());
    if (json.path("retryable").asBoolean()) {
      throw new IOException(response.body());
    } else if (response.statusCode() != HttpURLConnection.HTTP_OK) {
      throw new PinlogException(
          ErrorCode.valueOf(json.required("code").asText()), json.path("message").asText());
    }
    return SignalResponse.newBuilder()
        .setPosition(json.required("position").asLong())
        .setEpoch(json.required("epoch").asLong())
        .setDigest(ByteString.copyFrom(HexFormat.of().parseHex(json.required("digest").asText())))
        .build();
  }
}
