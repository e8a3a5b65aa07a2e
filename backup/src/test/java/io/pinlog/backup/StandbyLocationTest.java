package io.pinlog.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import io.pinlog.api.v1.PrimaryFence;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyLocationTest {
  @Test
  void keepsTheFirstFenceInAStoreThatIgnoresConditions() throws IOException {
    Map<String, byte[]> objects = new ConcurrentHashMap<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String name = exchange.getRequestURI().getPath();
            byte[] content = objects.get(name);
            if (exchange.getRequestMethod().equals("PUT")) {
              objects.put(name, exchange.getRequestBody().readAllBytes());
              exchange.sendResponseHeaders(200, -1);
            } else if (content == null) {
              exchange.sendResponseHeaders(404, -1);
            } else {
              exchange.sendResponseHeaders(200, content.length);
              exchange.getResponseBody().write(content);
            }
          }
        });
    server.start();
    try {
      BackupLocation root =
          new BackupLocation(
              "s3://bucket",
              Map.of(
                  "PINLOG_S3_ENDPOINT", "http://localhost:" + server.getAddress().getPort(),
                  "PINLOG_S3_ACCESS_KEY_ID", "test",
                  "PINLOG_S3_SECRET_ACCESS_KEY", "test"));
      StandbyLocation location = new StandbyLocation(root);
      PrimaryFence first = PrimaryFence.newBuilder().setStandbyClusterId("first").build();
      location.createFence(first);

      assertThat(location.createFence(first.toBuilder().setStandbyClusterId("second").build()))
          .isEqualTo(first);
      root.writeObject("probe", new byte[0]);
      assertThatThrownBy(() -> root.checkConditionalUploads("probe"))
          .hasMessageContaining("ignores the header If-None-Match");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void refusesAUserWhoDoesNotOwnTheCuts(@TempDir Path directory) throws IOException {
    Path cuts = Files.createDirectory(directory.resolve(BackupLocation.CUT_DIRECTORY));
    StandbyLocation location = new StandbyLocation(new BackupLocation(directory));
    location.checkFileOwner();
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can change an owner");
    Files.setOwner(
        cuts, cuts.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));

    assertThatThrownBy(() -> location.createFence(PrimaryFence.getDefaultInstance()))
        .hasMessageContaining("as user nobody");
    assertThat(directory.toFile().list()).containsExactly(BackupLocation.CUT_DIRECTORY);
  }
}
