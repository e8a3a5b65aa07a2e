package io.pinlog.systemtests.disk;

import static io.pinlog.systemtests.disk.DiskTestSupport.TIMEOUT;
import static io.pinlog.systemtests.disk.DiskTestSupport.getStatus;
import static io.pinlog.systemtests.disk.DiskTestSupport.readMetric;
import static io.pinlog.systemtests.disk.DiskTestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.GroupStatus;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.testsupport.faults.DiskFault;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

/** Leadership leaves a disk that is slower than its peers, and a failed fsync stops the node. */
final class SlowDiskTest extends FaultyDiskTestBase {
  private static final long SLOW_MS = 400;
  private static final long HUNG_MS = 3_600_000;

  @Test
  void leadershipLeavesASlowOrHungDiskAndReturnsAfterwards() {
    for (long delayMillis : List.of(2 * SLOW_MS, HUNG_MS)) {
      waitUntil(() -> readMetric(faultyNode, "pinlog_replicas_leading") > 0);

      DiskFault.SYNC_DELAY_MS.setValue(faultyNode, delayMillis);

      waitUntilStable(
          () ->
              readMetric(faultyNode, "pinlog_disk_slow") == 1
                  && readMetric(faultyNode, "pinlog_replicas_leading") == 0);
      load.writeRecords(1_000);
      waitUntil(() -> extension.runCommand("cluster", "status").output().contains("slow disk"));
      DiskFault.clearFaults(cluster.getNodes());
    }
  }

  @Test
  void equallySlowDisksKeepTheirLeaderships() {
    cluster.getNodes().forEach(node -> DiskFault.SYNC_DELAY_MS.setValue(node, SLOW_MS));

    AtomicLong previousTermSum = new AtomicLong();
    waitUntilStable(
        () -> {
          ClusterStatus status = getStatus(extension);
          long termSum = status.getGroupsList().stream().mapToLong(GroupStatus::getTerm).sum();
          return previousTermSum.getAndSet(termSum) == termSum
              && status.getBalanced()
              && status.getNodesList().stream()
                  .map(NodeStatus::getDisk)
                  .allMatch(disk -> disk.getSyncLatencyMs() >= SLOW_MS && !disk.getSlow());
        });
  }

  @Test
  void failedFsyncOfTheLogOrOfAStoreStopsTheNode() {
    for (long tablesOnly : List.of(0L, 1L)) {
      DiskFault.TABLES_ONLY.setValue(faultyNode, tablesOnly);
      DiskFault.SYNC_ERRNO.setValue(faultyNode, DiskFault.EIO);

      load.writeRecords(FLUSHING_RECORD_COUNT);
      // A store must report its failed flush without a further write.
      load.close();

      waitUntil(() -> !faultyNode.isRunning());
      assertThat(faultyNode.readLogTail(200)).contains("fatal error", "Input/output error");
      DiskFault.clearFaults(cluster.getNodes());
      faultyNode.start();
      cluster.waitUntilHealthy();
    }
  }

  /** An election that CPU contention causes only restarts the period. */
  private static void waitUntilStable(Callable<Boolean> condition) {
    Awaitility.await().during(Duration.ofSeconds(8)).atMost(TIMEOUT).until(condition);
  }
}
