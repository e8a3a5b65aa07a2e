package io.pinlog.systemtests.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One node of three has a wall clock that libfaketime moves at least 91 days ahead. */
@Timeout(300)
class ClockSkewTest {
  private static final int PARTITION_COUNT = 8;
  private static final Path SKEW_FILE = createSkewFile();
  private static final List<String> SKEWED_PREFIX =
      List.of(
          "env",
          // The dynamic linker expands $LIB.
          "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
          "FAKETIME_TIMESTAMP_FILE=" + SKEW_FILE,
          "FAKETIME_CACHE_DURATION=1",
          "FAKETIME_DONT_FAKE_MONOTONIC=1",
          "FAKETIME_FORCE_MONOTONIC_FIX=0");

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options ->
              options
                  .setPartitionCount(PARTITION_COUNT)
                  .setCommandPrefixFactory(index -> index == 0 ? SKEWED_PREFIX : List.of()));

  @BeforeEach
  void waitUntilOutvoted() throws Exception {
    var skewedNode = CLUSTER.getCluster().getNode(0);
    TicketApplication.waitUntilEqual(
        () -> skewedNode.readLogTail(Integer.MAX_VALUE).contains("its worker uses their time"),
        true);
  }

  @Test
  void outvotedLeaderUsesTheTimeOfItsPeersAlsoAfterAnotherStep() throws Exception {
    var tickets = new TicketApplication(CLUSTER, "ticket");
    tickets.deployVersion(1, "");
    long startMs = System.currentTimeMillis();

    // These keys cover every partition, and a balanced cluster has leaders on every node.
    List<String> streamIds = new ArrayList<>();
    for (int key = 0; key < 16 * PARTITION_COUNT; key++) {
      if (key == 8 * PARTITION_COUNT) {
        Path replacement = Files.writeString(Path.of(SKEW_FILE + ".new"), "+92d\n");
        Files.move(replacement, SKEW_FILE, StandardCopyOption.ATOMIC_MOVE);
        // Exceeds FAKETIME_CACHE_DURATION, which counts whole seconds.
        Thread.sleep(2_500);
      }
      streamIds.add(tickets.closeTicket(String.valueOf(key)));
    }

    assertTimes(streamIds, 32 * PARTITION_COUNT, startMs);
  }

  @Test
  void appendThroughTheOutvotedNodeGetsTheTimeOfItsPeers() throws Exception {
    StoreClient store = new StoreClient(CLUSTER.getClient());
    String address = CLUSTER.getCluster().getNode(0).getAddress();
    List<String> streamIds =
        IntStream.range(0, 4 * PARTITION_COUNT).mapToObj(key -> "ledger/" + key).toList();
    long startMs = System.currentTimeMillis();

    try (HttpClient http = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      for (String streamId : streamIds) {
        String body =
            """
            {"epoch": %d, "expectedPosition": 0,
             "records": [{"requestId": "r", "type": "Debited", "schemaVersion": 1, "data": {}}]}
            """
                .formatted(Futures.await(store.acquireStream(streamId, "test")));
        URI uri = URI.create("http://" + address + "/v1/streams/" + streamId + "/records");
        HttpResponse<String> response =
            http.send(
                HttpRequest.newBuilder(uri).POST(BodyPublishers.ofString(body)).build(),
                BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
      }
    }

    assertTimes(streamIds, streamIds.size(), startMs);
  }

  private static void assertTimes(List<String> streamIds, int expectedCount, long startMs) {
    StoreClient store = new StoreClient(CLUSTER.getClient());
    long toleranceMs = Duration.ofSeconds(2).toMillis();
    long endMs = System.currentTimeMillis();
    assertThat(streamIds.stream().flatMap(streamId -> store.scanRecords(streamId, 0)))
        .map(StreamRecord::getTimeMs)
        .hasSize(expectedCount)
        .allSatisfy(
            timeMs -> assertThat(timeMs).isBetween(startMs - toleranceMs, endMs + toleranceMs));
  }

  private static Path createSkewFile() {
    try {
      Path file = Files.writeString(Files.createTempFile("faketime", null), "+91d\n");
      file.toFile().deleteOnExit();
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
