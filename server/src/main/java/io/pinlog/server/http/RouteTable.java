package io.pinlog.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps a method and a path to a handler, which may block. Routes are added before serving. */
public final class RouteTable {
  private static final Logger LOG = LoggerFactory.getLogger(RouteTable.class);

  private record Route(
      HttpMethod method,
      Pattern path,
      List<String> queryNames,
      Function<HttpCall, FullHttpResponse> handler) {}

  private final List<Route> routes = new ArrayList<>();

  /** Adds a route whose {@code pathPattern} is a regular expression over the undecoded path. */
  void addRoute(
      HttpMethod method,
      String pathPattern,
      Function<HttpCall, FullHttpResponse> handler,
      String... queryNames) {
    routes.add(
        new Route(
            method, Pattern.compile(pathPattern, Pattern.DOTALL), List.of(queryNames), handler));
  }

  void addJsonRoute(
      HttpMethod method,
      String pathPattern,
      Function<HttpCall, JsonNode> handler,
      String... queryNames) {
    addRoute(method, pathPattern, handler.andThen(HttpResponses::createJsonResponse), queryNames);
  }

  FullHttpResponse executeRequest(HttpMethod method, String uri, ByteString body) {
    try {
      // The codec omits the body of a response to HEAD.
      return runHandler(method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method, uri, body);
    } catch (RuntimeException e) {
      PinlogException failure = PinlogException.from(e);
      if (failure.getCode() == ErrorCode.INTERNAL) {
        LOG.error("HTTP request {} {} failed", method, uri, e);
      }
      return HttpResponses.createErrorResponse(failure.getFailure());
    }
  }

  private FullHttpResponse runHandler(HttpMethod method, String uri, ByteString body) {
    QueryStringDecoder target = new QueryStringDecoder(uri);
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      Matcher matcher = route.path().matcher(target.rawPath());
      if (matcher.matches()) {
        if (route.method().equals(method)) {
          InputFields query = HttpCall.parseQuery(target, route.queryNames());
          return route.handler().apply(new HttpCall(matcher, query, body));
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
