package io.pinlog.worker.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpServer;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.ArchivePart;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.GZIPInputStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveTest {
  private final HttpServer server;

  ArchiveTest() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void syncsAReleaseThatAnEarlierAttemptHasWritten(@TempDir Path directory) throws IOException {
    Archive archive = new Archive(directory.toUri().toString(), "cluster", Map.of());
    byte[] jar = {1};
    archive.writeRelease(Hashes.computeSha256(jar), () -> jar);
    Path events = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      archive.writeRelease(Hashes.computeSha256(jar), () -> jar);
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events).stream().map(event -> event.getString("path")))
        .contains(directory + "/cluster/releases", directory + "/cluster", directory.toString());
  }

  @Test
  void uploadThatFailsAndIsStoredLaterHasAKeyThatNobodyKnows() {
    Map<String, byte[]> objects = new ConcurrentHashMap<>();
    List<String> uploadedNames = new CopyOnWriteArrayList<>();
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String name = exchange.getRequestURI().getPath();
            if (exchange.getRequestMethod().equals("PUT")) {
              objects.put(name, exchange.getRequestBody().readAllBytes());
              uploadedNames.add(name);
              exchange.sendResponseHeaders(uploadedNames.size() == 1 ? 503 : 200, -1);
            } else if (objects.containsKey(name)) {
              exchange.sendResponseHeaders(200, objects.get(name).length);
              exchange.getResponseBody().write(objects.get(name));
            } else {
              exchange.sendResponseHeaders(404, -1);
            }
          }
        });
    Archive archive =
        new Archive("s3://bucket", "cluster", createVariables(server.getAddress().getPort()));
    ArchivePart.Builder part =
        ArchivePart.newBuilder().addRecords(ByteString.copyFromUtf8("secret"));
    part.getHeadBuilder().setStreamId("claim/1");

    ByteString key = archive.writePart(part.build());

    assertThat(archive.readPart("claim/1", key)).isEqualTo(part.build());
    assertThat(uploadedNames).hasSize(2).doesNotHaveDuplicates();
    byte[] lateUpload = objects.get(uploadedNames.getFirst());
    assertThatThrownBy(() -> new GZIPInputStream(new ByteArrayInputStream(lateUpload)))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> PartCipher.decryptBytes(key, lateUpload))
        .isInstanceOf(IOException.class);
  }

  @Test
  void comparesItsLocationWithoutS3Variables() {
    Archive archive = new Archive("file:///archive", "cluster", Map.of());

    assertThat(archive.hasSameLocation("s3://bucket/archive")).isFalse();
    assertThat(archive.hasSameLocation("FILE:///other/../archive/")).isTrue();
  }

  private static Map<String, String> createVariables(int port) {
    return Map.of(
        "PINLOG_S3_ENDPOINT", "http://localhost:" + port,
        "PINLOG_S3_ACCESS_KEY_ID", "test",
        "PINLOG_S3_SECRET_ACCESS_KEY", "test");
  }
}
