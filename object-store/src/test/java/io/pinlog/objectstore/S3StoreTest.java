package io.pinlog.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class S3StoreTest {
  private final List<String> deletedUris = new CopyOnWriteArrayList<>();
  private final HttpServer server;

  S3StoreTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void findsAndDeletesVersionsAfterAPageOfDeleteMarkers() throws IOException {
    S3Store store =
        createStore(
            query ->
                query.contains("key-marker=a1") && query.contains("version-id-marker=v1")
                    ? "<ListVersionsResult><IsTruncated>false</IsTruncated><Version><Key>a2</Key><VersionId>v2</VersionId></Version></ListVersionsResult>"
                    : "<ListVersionsResult><IsTruncated>true</IsTruncated><NextKeyMarker>a1</NextKeyMarker><NextVersionIdMarker>v1</NextVersionIdMarker><DeleteMarker><Key>a1</Key></DeleteMarker></ListVersionsResult>");
    assertThat(store.hasObjects("a")).isTrue();
    store.deleteObjects("a");
    assertThat(deletedUris).containsExactly("/bucket/a2?versionId=v2");
  }

  @Test
  void refusesAResponseThatIsNoListingOfVersions() {
    S3Store store =
        createStore(
            query ->
                query.contains("prefix=a")
                    ? "<Error><Code>InternalError</Code></Error>"
                    : "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>");
    assertThatThrownBy(() -> store.hasObjects("a")).hasMessageContaining("InternalError");
    assertThatThrownBy(() -> store.deleteObjects("b")).hasMessageContaining("ListBucketResult");
  }

  @Test
  @Timeout(60)
  void closesAnUploadThatIsNotRead() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      byte[] content = new byte[32 << 20];
      S3Store store =
          new S3Store(
              "bucket",
              "",
              createVariables(listener.getLocalPort()),
              new UploadTimeout(/* baseTimeoutMs= */ 500, Long.MAX_VALUE));
      assertThatThrownBy(() -> store.putObject("a", content))
          .hasMessageContaining("to end within 500 ms");
      try (Socket first = listener.accept()) {
        assertThat(first.getInputStream().transferTo(OutputStream.nullOutputStream()))
            .isLessThan(content.length);
      }
    }
  }

  private S3Store createStore(UnaryOperator<String> responseByQuery) {
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (exchange.getRequestMethod().equals("DELETE")) {
              deletedUris.add(exchange.getRequestURI().toString());
            }
            byte[] body =
                responseByQuery.apply(exchange.getRequestURI().getQuery()).getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    return new S3Store("bucket", "", createVariables(server.getAddress().getPort()));
  }

  private static Map<String, String> createVariables(int port) {
    return Map.of(
        "PINLOG_S3_ENDPOINT", "http://localhost:" + port,
        "PINLOG_S3_ACCESS_KEY_ID", "test",
        "PINLOG_S3_SECRET_ACCESS_KEY", "test");
  }
}
