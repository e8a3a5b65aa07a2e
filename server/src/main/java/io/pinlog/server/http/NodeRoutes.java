package io.pinlog.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;

/** The routes that describe this node: health, metrics and the status page. */
final class NodeRoutes {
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
        "/metrics",
        call ->
            HttpResponses.createResponse(
                "text/plain; version=0.0.4; charset=utf-8",
                ByteString.copyFromUtf8(registry.scrape())));
    addFile(routes, "/openapi.yaml", "openapi.yaml", "application/yaml");
    addFile(routes, "/", "index.html", "text/html");
    addFile(routes, "/console.js", "console.js", "text/javascript");
    addFile(routes, "/console.css", "console.css", "text/css");
  }

  private static JsonNode formatHealth(String status) {
    return JsonText.MAPPER.createObjectNode().put("status", status);
  }

  private static void addFile(RouteTable routes, String path, String name, String mediaType)
      throws IOException {
    ByteString content =
        ByteString.copyFrom(Resources.toByteArray(Resources.getResource(NodeRoutes.class, name)));
    routes.addRoute(
        GET, path, call -> HttpResponses.createResponse(mediaType + "; charset=utf-8", content));
  }
}
