package io.pinlog.server.http;

import com.google.common.net.HostAndPort;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.util.List;

/**
 * Authorizes every HTTP request from its headers, before its body is read.
 *
 * <p>A web page can make a browser send requests to a loopback port, and a deploy runs code. A
 * cross-origin request is recognized by Origin or Sec-Fetch-Site. After DNS rebinding a request is
 * same-origin, but its Host is the page's domain, which is not one of the node's names.
 */
final class RequestGuard {
  private final List<String> allowedHosts;

  RequestGuard(List<String> allowedHosts) {
    this.allowedHosts = List.copyOf(allowedHosts);
  }

  void checkHeaders(HttpHeaders headers) {
    for (String host : headers.getAll(HttpHeaderNames.HOST)) {
      if (!isAllowedHost(host)) {
        throw createRefusal(
            "Host", "an IP address, localhost, the node's name or an --allowed-host", host);
      }
    }
    String host = headers.get(HttpHeaderNames.HOST, "");
    for (String origin : headers.getAll(HttpHeaderNames.ORIGIN)) {
      if (!origin.equalsIgnoreCase("http://" + host)) {
        throw createRefusal("Origin", "the node's own origin", origin);
      }
    }
    for (String site : headers.getAll("sec-fetch-site")) {
      if (!site.equals("same-origin") && !site.equals("none")) {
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
