package io.pinlog.server.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.google.protobuf.Message;
import io.netty.handler.codec.http.HttpMethod;
import io.pinlog.api.v1.DeleteStreamRequest;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.RetentionStatusList;
import io.pinlog.client.RetentionClient;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The routes that delete streams and manage retention policies. */
final class RetentionRoutes {
  private RetentionRoutes() {}

  static void addRoutes(RouteTable routes) {
    addRoute(
        routes,
        DELETE,
        "/v1/workflows/{type}/{key}",
        (client, call) -> client.deleteWorkflow(parseDeletion(call)),
        "requestId");
    addRoute(
        routes,
        DELETE,
        "/v1/streams/{type}/{key}",
        (client, call) -> client.deleteStream(parseDeletion(call)),
        "requestId");
    addRoute(
        routes,
        GET,
        "/v1/retention",
        (client, _) ->
            client
                .listPolicies()
                .thenApply(
                    policies -> RetentionStatusList.newBuilder().addAllPolicies(policies).build()));
    addRoute(
        routes,
        GET,
        "/v1/retention/{type}",
        (client, call) -> client.getPolicy(call.getPathValue(1)));
    addRoute(
        routes, PUT, "/v1/retention/{type}", (client, call) -> client.setPolicy(parsePolicy(call)));
    addRoute(
        routes,
        DELETE,
        "/v1/retention/{type}",
        (client, call) -> client.removePolicy(call.getPathValue(1)));
    addRoute(
        routes,
        POST,
        "/v1/retention/{type}/preview",
        (client, call) -> client.previewPolicy(parsePolicy(call)));
  }

  private static void addRoute(
      RouteTable routes,
      HttpMethod method,
      String pathTemplate,
      BiFunction<RetentionClient, HttpCall, CompletableFuture<? extends Message>> operation,
      String... queryNames) {
    routes.addJsonRoute(
        method,
        pathTemplate,
        call ->
            call.forwarder()
                .callRetention(
                    client -> operation.apply(client, call).thenApply(ApiJson::formatMessage)),
        queryNames);
  }

  private static RetentionPolicy parsePolicy(HttpCall call) {
    InputFields body = call.parseBody("closedAfterMs", "archiveUrl", "noticePeriodMs");
    return RetentionPolicy.newBuilder()
        .setStreamType(call.getPathValue(1))
        .setClosedAfterMs(body.getLong("closedAfterMs"))
        .setArchiveUrl(body.getString("archiveUrl", ""))
        .setNoticePeriodMs(body.getLong("noticePeriodMs", 0))
        .build();
  }

  private static DeleteStreamRequest parseDeletion(HttpCall call) {
    return DeleteStreamRequest.newBuilder()
        .setStreamId(call.getPathValue(1))
        .setRequestId(call.query().getString("requestId", ""))
        .build();
  }
}
