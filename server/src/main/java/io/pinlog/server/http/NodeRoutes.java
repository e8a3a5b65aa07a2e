package io.pinlog.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;

/** The routes that describe this node: health, metrics and the API description. */
final class NodeRoutes {
  /** Its labels name every application, so a scoped token must not read it. */
  static final String METRICS_PATH = "/metrics";

  static final String DESCRIPTION_PATH = "/openapi.yaml";

  private NodeRoutes() {}

  /** Adds the routes. {@code readinessProblem} returns why the node is not ready, if it is not. */
  static void addRoutes(
      RouteTable routes,
      Supplier<Optional<String>> readinessProblem,
      PrometheusMeterRegistry registry)
      throws IOException {
    routes.addJsonRoute(GET, "/health/live", call -> formatHealth("LIVE"));
    routes.addJsonRoute(
        GET,
        "/health/ready",
        call -> {
          Optional<String> problem = readinessProblem.get();
          if (problem.isPresent()) {
            throw new PinlogException(ErrorCode.UNAVAILABLE, problem.get());
          }
          return formatHealth("READY");
        });
    routes.addRoute(
        GET,
        METRICS_PATH,
        call ->
            HttpResponses.createResponse(
                "text/plain; version=0.0.4; charset=utf-8",
                ByteString.copyFromUtf8(registry.scrape())));
    routes.addFileRoute(DESCRIPTION_PATH, "openapi.yaml");
  }

  private static JsonNode formatHealth(String status) {
    return JsonText.MAPPER.createObjectNode().put("status", status);
  }
}
