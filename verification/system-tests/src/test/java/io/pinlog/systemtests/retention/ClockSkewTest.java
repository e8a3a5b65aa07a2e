package io.pinlog.systemtests.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.StoreClient;
import io.pinlog.systemtests.ClusterExtension;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One node of three has a wall clock that libfaketime moves 91 days ahead. */
@Timeout(300)
class ClockSkewTest {
  private static final int PARTITION_COUNT = 8;
  private static final List<String> SKEWED_PREFIX =
      List.of(
          "env",
          // The dynamic linker expands $LIB.
          "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
          "FAKETIME=+91d",
          "FAKETIME_DONT_FAKE_MONOTONIC=1",
          "FAKETIME_FORCE_MONOTONIC_FIX=0");

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options ->
              options
                  .setPartitionCount(PARTITION_COUNT)
                  .setCommandPrefixFactory(index -> index == 0 ? SKEWED_PREFIX : List.of()));

  @Test
  void outvotedLeaderUsesTheTimeOfItsPeers() throws Exception {
    var skewedNode = CLUSTER.getCluster().getNode(0);
    TicketApplication.waitUntilEqual(
        () -> skewedNode.readLogTail(Integer.MAX_VALUE).contains("its worker uses their time"),
        true);
    var tickets = new TicketApplication(CLUSTER, "ticket");
    tickets.deployVersion(1, "");
    StoreClient store = new StoreClient(CLUSTER.getClient());
    long startMs = System.currentTimeMillis();

    // These keys cover every partition, and a balanced cluster has leaders on every node.
    List<Long> timesMs =
        IntStream.range(0, 8 * PARTITION_COUNT)
            .mapToObj(key -> tickets.closeTicket(String.valueOf(key)))
            .flatMap(streamId -> store.scanRecords(streamId, 0))
            .map(StreamRecord::getTimeMs)
            .toList();

    long toleranceMs = Duration.ofSeconds(2).toMillis();
    long endMs = System.currentTimeMillis();
    assertThat(timesMs)
        .hasSize(16 * PARTITION_COUNT)
        .allSatisfy(
            timeMs -> assertThat(timeMs).isBetween(startMs - toleranceMs, endMs + toleranceMs));
  }
}
