package io.pinlog.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Files;
import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Futures;
import io.pinlog.server.monitoring.ImportMonitor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps a method and a path to a handler, which may block. Routes are added before serving. */
public final class RouteTable {
  private static final Logger LOG = LoggerFactory.getLogger(RouteTable.class);

  /** A route as OpenAPI names it. */
  public record Signature(String method, String pathTemplate, List<String> queryNames) {}

  private record Route(
      HttpMethod method,
      String pathTemplate,
      Pattern path,
      List<String> queryNames,
      Function<HttpCall, FullHttpResponse> handler) {}

  private record NonBlockingRoute(
      Route route, Function<HttpCall, CompletableFuture<JsonNode>> handler) {}

  private final List<Route> routes = new ArrayList<>();
  private final List<NonBlockingRoute> nonBlockingRoutes = new ArrayList<>();

  private RouteTable() {}

  /**
   * Returns every route. {@code readinessProblem} returns why the node is not ready, if it is not.
   */
  public static RouteTable createRoutes(
      Supplier<Optional<String>> readinessProblem,
      PrometheusMeterRegistry registry,
      ImportMonitor imports)
      throws IOException {
    RouteTable routes = new RouteTable();
    WorkflowRoutes.addRoutes(routes);
    StreamRoutes.addRoutes(routes);
    RetentionRoutes.addRoutes(routes);
    IndexRoutes.addRoutes(routes);
    ConsumerGroupRoutes.addRoutes(routes);
    EffectRoutes.addRoutes(routes);
    ScheduleRoutes.addRoutes(routes);
    AdminRoutes.addRoutes(routes, imports);
    ConsoleRoutes.addRoutes(routes);
    NodeRoutes.addRoutes(routes, readinessProblem, registry);
    return routes;
  }

  public List<Signature> listSignatures() {
    return routes.stream()
        .map(
            route -> new Signature(route.method().name(), route.pathTemplate(), route.queryNames()))
        .toList();
  }

  /**
   * Adds a route. Each parameter of {@code pathTemplate} is one path value, except that <code>
   * {type}/{key}</code> is a single value, the stream ID. Only a key can contain slashes, and only
   * the key of a row can be empty.
   */
  void addRoute(
      HttpMethod method,
      String pathTemplate,
      Function<HttpCall, FullHttpResponse> handler,
      String... queryNames) {
    String pattern =
        pathTemplate
            .replace(".", "\\.")
            // The workflow TYPE/result is no request for a result.
            .replace("{type}/{key}/result", "((?=.+?(?:/|%2[Ff]).*/result).+)/result")
            .replace("{type}/{key}/events", "((?=.+?(?:/|%2[Ff]).*/events).+)/events")
            .replace("{type}/{key}", "(.+)")
            .replace("{key}", "(.*)")
            .replaceAll("\\{\\w+}", "([^/]+)");
    routes.add(
        new Route(
            method,
            pathTemplate,
            Pattern.compile(pattern, Pattern.DOTALL),
            List.of(queryNames),
            handler));
  }

  void addJsonRoute(
      HttpMethod method,
      String pathTemplate,
      Function<HttpCall, JsonNode> handler,
      String... queryNames) {
    addRoute(method, pathTemplate, handler.andThen(HttpResponses::createJsonResponse), queryNames);
  }

  /** Adds a route whose waits need no thread. No earlier route may overlap it. */
  void addNonBlockingRoute(
      HttpMethod method,
      String pathTemplate,
      Function<HttpCall, CompletableFuture<JsonNode>> handler,
      String... queryNames) {
    addJsonRoute(method, pathTemplate, call -> Futures.await(handler.apply(call)), queryNames);
    nonBlockingRoutes.add(new NonBlockingRoute(routes.getLast(), handler));
  }

  /** Serves a UTF-8 resource of this package. */
  void addFileRoute(String path, String resourceName) throws IOException {
    String mediaType =
        switch (Files.getFileExtension(resourceName)) {
          case "css" -> "text/css";
          case "html" -> "text/html";
          case "js" -> "text/javascript";
          case "svg" -> "image/svg+xml";
          case "yaml" -> "application/yaml";
          default ->
              throw new IllegalArgumentException("No media type for resource " + resourceName);
        };
    ByteString content =
        ByteString.copyFrom(
            Resources.toByteArray(Resources.getResource(RouteTable.class, resourceName)));
    addRoute(
        HttpMethod.GET,
        path,
        call -> HttpResponses.createResponse(mediaType + "; charset=utf-8", content));
  }

  /** Returns null if the request needs {@link #executeRequest}. The future never fails. */
  @Nullable CompletableFuture<FullHttpResponse> startRequest(
      AdmittedRequest request, ByteString body) {
    QueryStringDecoder target = new QueryStringDecoder(request.head().uri());
    for (NonBlockingRoute candidate : nonBlockingRoutes) {
      Route route = candidate.route();
      Matcher matcher = route.path().matcher(target.rawPath());
      if (route.method().equals(request.head().method()) && matcher.matches()) {
        return request
            .confirmation()
            .thenCompose(
                _ -> candidate.handler().apply(createCall(route, matcher, target, request, body)))
            .thenApply(HttpResponses::createJsonResponse)
            .exceptionally(error -> createErrorResponse(request, error));
      }
    }
    return null;
  }

  /** Blocks. */
  FullHttpResponse executeRequest(AdmittedRequest request, ByteString body) {
    HttpMethod method = request.head().method();
    try {
      Futures.await(request.confirmation());
      // The codec omits the body of a response to HEAD.
      return runHandler(method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method, request, body);
    } catch (RuntimeException e) {
      return createErrorResponse(request, e);
    }
  }

  static FullHttpResponse createErrorResponse(AdmittedRequest request, Throwable error) {
    PinlogException failure = PinlogException.from(error);
    if (failure.getCode() == ErrorCode.INTERNAL) {
      LOG.error("HTTP request {} {} failed", request.head().method(), request.head().uri(), error);
    }
    return HttpResponses.createErrorResponse(failure.getFailure());
  }

  private static HttpCall createCall(
      Route route,
      Matcher path,
      QueryStringDecoder target,
      AdmittedRequest request,
      ByteString body) {
    InputFields query = HttpCall.parseQuery(target, route.queryNames());
    return new HttpCall(
        path,
        query,
        body,
        request.forwarder(),
        request.upload(),
        request.head().headers(),
        request.scope()::isAbandoned);
  }

  /** A trailing slash is ignored only if it can neither end a key nor precede an empty value. */
  private String removeRedundantSlash(HttpMethod method, String path) {
    if (!path.endsWith("/") || path.equals("/") || findRoute(method, path).isPresent()) {
      return path;
    }
    Optional<Route> longerRoute = findRoute(method, path + "value");
    if (longerRoute.isPresent()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a path such as %s, or one without the trailing slash, found %.200s"
              .formatted(longerRoute.get().pathTemplate(), path));
    }
    return path.substring(0, path.length() - 1);
  }

  private Optional<Route> findRoute(HttpMethod method, String path) {
    return routes.stream()
        .filter(route -> route.method().equals(method) && route.path().matcher(path).matches())
        .findFirst();
  }

  private FullHttpResponse runHandler(HttpMethod method, AdmittedRequest request, ByteString body) {
    String uri = request.head().uri();
    QueryStringDecoder target = new QueryStringDecoder(uri);
    String path = removeRedundantSlash(method, target.rawPath());
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      Matcher matcher = route.path().matcher(path);
      if (matcher.matches()) {
        if (route.method().equals(method)) {
          HttpCall call = createCall(route, matcher, target, request, body);
          if (method.equals(HttpMethod.GET) || method.equals(HttpMethod.DELETE)) {
            HttpCall.requireNoFields(body); // These must not ignore a field such as dryRun.
          }
          return route.handler().apply(call);
        }
        allowedMethods.add(route.method().name());
      }
    }
    if (allowedMethods.isEmpty()) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND, "There is no route for %s %.200s".formatted(method, uri));
    }
    String message =
        "%.200s: expected method %s, found %s"
            .formatted(uri, String.join(" or ", allowedMethods), method);
    FullHttpResponse response =
        HttpResponses.createErrorResponse(
            Failures.createFailure(ErrorCode.INVALID_ARGUMENT, message));
    response.headers().set(HttpHeaderNames.ALLOW, String.join(", ", allowedMethods));
    return response.setStatus(HttpResponseStatus.METHOD_NOT_ALLOWED);
  }
}
