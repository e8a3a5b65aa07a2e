package io.pinlog.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import io.pinlog.api.BackupPieces;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.BackupPiece;
import io.pinlog.api.v1.UploadRequest;
import io.pinlog.api.v1.UploadResponse;
import io.pinlog.objectstore.ObjectStores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A node requests a relay after its first failed request to the bucket. */
class RelayFallbackTest {
  private static final String URL = "s3://bucket/backups";
  private static final BackupPiece PIECE =
      BackupPiece.newBuilder().setGroupId(1).setSha256(Hashes.computeSha256(new byte[1])).build();

  private final AtomicInteger requestCount = new AtomicInteger();
  private final HttpServer server;
  private final Map<String, String> variables;

  RelayFallbackTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            requestCount.incrementAndGet();
            exchange.sendResponseHeaders(503, 1);
            exchange.getResponseBody().write('x');
          }
        });
    server.start();
    variables =
        Map.of(
            "PINLOG_S3_ENDPOINT", "http://localhost:" + server.getAddress().getPort(),
            "PINLOG_S3_ACCESS_KEY_ID", "test",
            "PINLOG_S3_SECRET_ACCESS_KEY", "test");
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void probeMakesOneAttempt() {
    UploadRequest upload =
        UploadRequest.newBuilder()
            .setUrl(URL)
            .setProbeName(BackupPieces.PROBE_PREFIX + "1")
            .build();
    UploadResponse.Builder response = UploadResponse.newBuilder();

    assertThat(LayerUploader.openStore(upload, variables, response)).isNull();
    assertOneAttempt(response.getRelayReason());
  }

  @Test
  void uploadMakesOneAttempt() {
    assertOneAttempt(
        LayerUploader.writePiece(ObjectStores.openStore(URL, variables), PIECE, new byte[1]));
  }

  @Test
  void downloadMakesOneAttempt() {
    assertOneAttempt(StagedStore.readPiece(URL, variables, PIECE, ByteString.EMPTY).relayReason());
  }

  private void assertOneAttempt(String relayReason) {
    assertThat(relayReason).contains("HTTP status 503");
    assertThat(requestCount).hasValue(1);
  }
}
