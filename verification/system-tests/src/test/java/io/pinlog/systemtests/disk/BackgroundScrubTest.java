package io.pinlog.systemtests.disk;

import static io.pinlog.systemtests.disk.DiskTestSupport.readMetric;
import static io.pinlog.systemtests.disk.DiskTestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.NodeFiles;
import io.pinlog.systemtests.cluster.AuditedLoad;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class BackgroundScrubTest {
  private static final int BYTES_PER_SECOND = 512 << 10;

  @RegisterExtension
  final ClusterExtension extension =
      new ClusterExtension(
          options ->
              options
                  .setPartitionCount(2)
                  .addJavaOptions(
                      "-Dpinlog.scrub.intervalSeconds=1",
                      "-Dpinlog.scrub.bytesPerSecond=" + BYTES_PER_SECOND));

  @Test
  void scheduledScrubsRepairANodeWithinTheRateLimit() throws IOException {
    LocalCluster cluster = extension.getCluster();
    LocalNode damagedNode = cluster.getNode(0);
    LocalNode intactNode = cluster.getNode(1);
    AuditedLoad.deployCounter(extension.getClient());
    try (AuditedLoad load = new AuditedLoad(extension.getClient(), "load")) {
      load.writeRecords(2_000);
      long startNanos = System.nanoTime();
      double initialBytes = readMetric(intactNode, "pinlog_scrub_bytes_total");

      ScrubTest.changeState(damagedNode, "divergent");
      NodeFiles.corruptFile(damagedNode, "wal", ".wal");

      waitUntil(
          () ->
              readMetric(damagedNode, "pinlog_scrub_corruptions_total") > 0
                  && readMetric(damagedNode, "pinlog_scrub_divergences_total") > 0);
      double scrubbedBytes = readMetric(intactNode, "pinlog_scrub_bytes_total") - initialBytes;
      // A burst of one second, and the 1 MiB chunks that were being paced at the start, are extra.
      assertThat(scrubbedBytes)
          .isPositive()
          .isLessThan(BYTES_PER_SECOND * ((System.nanoTime() - startNanos) / 1e9 + 6));
      assertThat(readMetric(intactNode, "pinlog_scrub_corruptions_total")).isZero();
      assertThat(readMetric(intactNode, "pinlog_scrub_divergences_total")).isZero();
      cluster.waitUntilHealthy();
      load.assertNoViolations();
    }
  }
}
