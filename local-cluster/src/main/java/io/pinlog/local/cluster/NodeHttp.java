package io.pinlog.local.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.http.HttpClient;

/** HTTP access to nodes, which bypasses any proxy that the JVM is configured with. */
public final class NodeHttp {
  private NodeHttp() {}

  public static HttpClient createClient() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .build();
  }

  /** Returns the body of a GET on a new connection. An error status throws {@link IOException}. */
  public static String fetchText(String address, String path) throws IOException {
    URI uri = URI.create("http://" + address + path);
    try (InputStream body = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }
}
