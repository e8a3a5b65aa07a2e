package io.pinlog.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class S3StoreTest {
  private static final String LISTING =
      "<ListVersionsResult><IsTruncated>false</IsTruncated><Version><Key>a</Key><VersionId>v</VersionId><IsLatest>true</IsLatest><Size>7</Size><LastModified>2025-01-01T00:00:00Z</LastModified></Version></ListVersionsResult>";

  private final AtomicInteger requestCount = new AtomicInteger();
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

  enum Operation {
    PUT,
    CREATE,
    FIND,
    DESCRIBE,
    DELETE
  }

  enum Fault {
    SLOW_DOWN,
    CONFLICT,
    CLOSED_CONNECTION,
    HALF_OF_BODY,
    INVALID_XML,
    INVALID_SIZE,
    FORBIDDEN,
    NONE
  }

  static Stream<Arguments> listTransientFaults() {
    return Stream.concat(
        Arrays.stream(Operation.values())
            .flatMap(
                operation ->
                    Stream.of(
                            Fault.SLOW_DOWN,
                            Fault.CONFLICT,
                            Fault.CLOSED_CONNECTION,
                            Fault.HALF_OF_BODY)
                        .map(fault -> Arguments.of(operation, fault))),
        Stream.of(Fault.INVALID_XML, Fault.INVALID_SIZE)
            .map(fault -> Arguments.of(Operation.DESCRIBE, fault)));
  }

  /** Every other request fails, so that a deletion's listing and its DELETE both do. */
  @ParameterizedTest
  @MethodSource("listTransientFaults")
  void repeatsEachRequestAfterATransientFault(Operation operation, Fault fault) throws IOException {
    S3Store store = createFaultyStore(index -> index % 2 == 0 ? fault : Fault.NONE);
    switch (operation) {
      case PUT -> store.putObject("a", new byte[1]);
      case CREATE -> assertThat(store.createObject("a", new byte[1])).isTrue();
      case FIND -> assertThat(store.findObject("a")).contains(LISTING.getBytes(UTF_8));
      case DESCRIBE -> assertThat(store.describeObjects("")).hasSize(1);
      case DELETE -> store.deleteObjects("a");
    }
    assertThat(requestCount).hasValue(operation == Operation.DELETE ? 4 : 2);
  }

  @Test
  void repeatsNeitherARefusalNorASingleAttempt() {
    S3Store store = createFaultyStore(index -> index == 0 ? Fault.FORBIDDEN : Fault.SLOW_DOWN);
    assertThatThrownBy(() -> store.putObject("a", new byte[1])).hasMessageContaining("403");
    assertThatThrownBy(() -> store.putObjectOnce("a", new byte[1])).hasMessageContaining("503");
    assertThat(requestCount).hasValue(2);
  }

  private S3Store createFaultyStore(IntFunction<Fault> faultByIndex) {
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            switch (faultByIndex.apply(requestCount.getAndIncrement())) {
              case SLOW_DOWN -> sendResponse(exchange, 503, "SlowDown");
              case CONFLICT -> sendResponse(exchange, 409, "ConditionalRequestConflict");
              case CLOSED_CONNECTION -> {}
              case HALF_OF_BODY -> {
                exchange.sendResponseHeaders(200, 2L * LISTING.length());
                exchange.getResponseBody().write(LISTING.getBytes(UTF_8));
                exchange.getResponseBody().flush();
              }
              case INVALID_XML -> sendResponse(exchange, 200, LISTING.substring(0, 60));
              case INVALID_SIZE -> sendResponse(exchange, 200, LISTING.replace(">7<", ">x<"));
              case FORBIDDEN -> sendResponse(exchange, 403, "AccessDenied");
              case NONE -> sendResponse(exchange, 200, LISTING);
            }
          }
        });
    return new S3Store("bucket", "", createVariables(server.getAddress().getPort()));
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    exchange.sendResponseHeaders(status, body.length());
    exchange.getResponseBody().write(body.getBytes(UTF_8));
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
