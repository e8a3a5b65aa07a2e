package io.pinlog.benchmarks.throughput;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.WorkflowServiceGrpc;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.Addresses;
import io.pinlog.local.cluster.NodeHttp;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/** How a load sends its signals. gRPC and HTTP choose a random node, as a load balancer would. */
enum SignalInterface {
  JAVA,
  GRPC,
  HTTP;

  private static final ObjectMapper JSON = new ObjectMapper();

  private interface Sender extends Function<SignalRequest, CompletableFuture<SignalResponse>> {}

  /** Other requests use the Java client. The connections stay open until their nodes stop. */
  RequestExecutor createExecutor(ScenarioRun run) {
    if (this == JAVA) {
      return run.client();
    }
    List<Sender> senders =
        Stream.of(run.addresses().split(","))
            .map(address -> this == GRPC ? createGrpcSender(address) : createHttpSender(address))
            .toList();
    return (Request request) ->
        request.getWorkflow().hasSignal()
            ? senders
                .get(ThreadLocalRandom.current().nextInt(senders.size()))
                .apply(request.getWorkflow().getSignal())
                .thenApply(SignalInterface::wrapResponse)
            : run.client().execute(request);
  }

  private static Response wrapResponse(SignalResponse signal) {
    Response.Builder response = Response.newBuilder();
    response.getWorkflowBuilder().setSignal(signal);
    return response.build();
  }

  private static Sender createGrpcSender(String address) {
    ManagedChannel channel = Addresses.createChannelBuilder(address).directExecutor().build();
    return signal -> {
      CompletableFuture<SignalResponse> result = new CompletableFuture<>();
      Futures.addCallback(
          WorkflowServiceGrpc.newFutureStub(channel).signal(signal),
          new FutureCallback<>() {
            @Override
            public void onSuccess(SignalResponse response) {
              result.complete(response);
            }

            @Override
            public void onFailure(Throwable error) {
              result.completeExceptionally(error);
            }
          },
          MoreExecutors.directExecutor());
      return result;
    };
  }

  private static Sender createHttpSender(String address) {
    HttpClient client = NodeHttp.createClient();
    return signal -> {
      String body =
          "{\"requestId\":\"%s\",\"type\":\"%s\",\"schemaVersion\":%d,\"data\":%s}"
              .formatted(
                  signal.getRequestId(),
                  signal.getPayload().getType(),
                  signal.getPayload().getSchemaVersion(),
                  signal.getPayload().getData().toStringUtf8());
      URI uri =
          URI.create("http://" + address + "/v1/workflows/" + signal.getStreamId() + "/signals");
      return client
          .sendAsync(
              HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofString(body)).build(),
              HttpResponse.BodyHandlers.ofString())
          .thenApply(SignalInterface::parseResponse);
    };
  }

  private static SignalResponse parseResponse(HttpResponse<String> response) {
    try {
      if (response.statusCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException(
            "Expected status 200, found %d: %s".formatted(response.statusCode(), response.body()));
      }
      JsonNode body = JSON.readTree(response.body());
      return SignalResponse.newBuilder()
          .setPosition(body.required("position").asLong())
          .setEpoch(body.required("epoch").asLong())
          .setDigest(ByteString.copyFrom(HexFormat.of().parseHex(body.required("digest").asText())))
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
