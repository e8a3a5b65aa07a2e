package io.pinlog.server.http;

import com.google.common.base.CharMatcher;
import com.google.common.net.HostAndPort;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.NetUtil;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Identity;
import io.pinlog.server.forward.ForwarderFactory;
import io.pinlog.server.forward.ReleaseUpload;
import io.pinlog.server.limits.RequestScope;
import io.pinlog.server.security.AccessControl;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates every HTTP request from its headers, before its body is read.
 *
 * <p>A web page can make a browser send requests to a loopback port, and a deploy runs code. A
 * cross-origin request is recognized by Origin or Sec-Fetch-Site. After DNS rebinding a request is
 * same-origin, but its Host is the page's domain, which is not one of the node's names.
 */
final class RequestGuard {
  /** Load balancers and service managers probe these without credentials. */
  private static final Set<String> PUBLIC_PATHS = Set.of("/health/live", "/health/ready");

  private static final Pattern ABSOLUTE_TARGET =
      Pattern.compile("(?i)https?://([\\w.:%\\[\\]-]+)(?:/|$|(?=\\?))(.*)");

  private final List<String> allowedHosts;
  private final AccessControl access;
  private final ForwarderFactory forwarders;

  RequestGuard(List<String> allowedHosts, AccessControl access, ForwarderFactory forwarders) {
    this.access = access;
    this.forwarders = forwarders;
    this.allowedHosts = List.copyOf(allowedHosts);
  }

  /** {@code session} is null on a plaintext connection. */
  AdmittedRequest admitRequest(HttpRequest head, @Nullable SSLSession session, RequestScope scope) {
    if (head.uri().contains("#")) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected %23 for each # in the request's path and query");
    }
    convertAbsoluteForm(head);
    checkOrigin(head, session == null ? "http://" : "https://");
    String path =
        CharMatcher.is('/').trimTrailingFrom(new QueryStringDecoder(head.uri()).rawPath());
    // The default identity has no role.
    Identity caller =
        PUBLIC_PATHS.contains(path) || ConsoleRoutes.isConsolePath(path)
            ? Identity.getDefaultInstance()
            : access.authenticateCaller(session, head.headers().get(HttpHeaderNames.AUTHORIZATION));
    if (path.equals(NodeRoutes.METRICS_PATH) && caller.getApplicationsCount() > 0) {
      throw new PinlogException(
          ErrorCode.PERMISSION_DENIED,
          "%s: expected a token for the whole cluster, found one for %s"
              .formatted(path, caller.getApplicationsList()));
    }
    ReleaseUpload upload = null;
    if (head.method().equals(HttpMethod.POST) && path.equals(AdminRoutes.DEPLOYMENTS_PATH)) {
      ReleaseUpload.checkSize(HttpUtil.getContentLength(head, 0L));
      upload = forwarders.startUpload(caller);
    }
    // The forwarder authorizes every other route.
    CompletableFuture<?> confirmation =
        path.equals(NodeRoutes.METRICS_PATH) || path.equals(NodeRoutes.DESCRIPTION_PATH)
            ? access.confirmCaller(caller)
            : CompletableFuture.completedFuture(caller);
    return new AdmittedRequest(
        head, forwarders.getForwarder(caller).withScope(scope), upload, confirmation, scope);
  }

  /** The authority of an absolute target replaces the Host header (RFC 9112, section 3.2.2). */
  private static void convertAbsoluteForm(HttpRequest head) {
    Matcher target = ABSOLUTE_TARGET.matcher(head.uri());
    if (target.matches()) {
      head.headers().set(HttpHeaderNames.HOST, target.group(1));
      head.setUri("/" + target.group(2));
    }
  }

  /** The linking page cannot read the console that it opens, and the console changes nothing. */
  private static boolean isLinkToConsole(HttpRequest head) {
    return head.method().equals(HttpMethod.GET)
        && new QueryStringDecoder(head.uri()).rawPath().equals("/")
        && "navigate".equals(head.headers().get("sec-fetch-mode"))
        && "document".equals(head.headers().get("sec-fetch-dest"));
  }

  private void checkOrigin(HttpRequest head, String scheme) {
    HttpHeaders headers = head.headers();
    for (String host : headers.getAll(HttpHeaderNames.HOST)) {
      if (!isAllowedHost(host)) {
        throw createRefusal(
            "Host", "an IP address, localhost, the node's name or an --allowed-host", host);
      }
    }
    String host = headers.get(HttpHeaderNames.HOST, "");
    for (String origin : headers.getAll(HttpHeaderNames.ORIGIN)) {
      if (!origin.equalsIgnoreCase(scheme + host)) {
        throw createRefusal("Origin", "the node's own origin", origin);
      }
    }
    for (String site : headers.getAll("sec-fetch-site")) {
      if (!site.equals("same-origin") && !site.equals("none") && !isLinkToConsole(head)) {
        throw createRefusal("Sec-Fetch-Site", "same-origin or none", site);
      }
    }
  }

  private boolean isAllowedHost(String header) {
    try {
      String host = HostAndPort.fromString(header).getHost();
      return NetUtil.isValidIpV4Address(host)
          || NetUtil.isValidIpV6Address(host)
          || host.equalsIgnoreCase("localhost")
          || allowedHosts.stream().anyMatch(host::equalsIgnoreCase);
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private static PinlogException createRefusal(String header, String expected, String found) {
    return new PinlogException(
        ErrorCode.PERMISSION_DENIED,
        "Cross-origin request refused. Header %s: expected %s, found \"%.200s\""
            .formatted(header, expected, found));
  }
}
