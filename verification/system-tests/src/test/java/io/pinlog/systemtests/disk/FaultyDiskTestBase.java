package io.pinlog.systemtests.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.cluster.AuditedLoad;
import io.pinlog.testsupport.faults.DiskFault;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs each test on its own cluster under load, then clears the faults and audits every write. */
abstract class FaultyDiskTestBase {
  private static final int LOG_RETENTION_BYTES = 2 << 20;

  /** Enough records to make every store flush. */
  static final int FLUSHING_RECORD_COUNT = 2 * LOG_RETENTION_BYTES / 512;

  @RegisterExtension
  final ClusterExtension extension =
      new ClusterExtension(
          options ->
              Assumptions.assumeTrue(
                  DiskFault.preloadLibrary(
                      options
                          .setPartitionCount(4)
                          .addJavaOptions("-Dpinlog.wal.retentionBytes=" + LOG_RETENTION_BYTES),
                      Path.of("target")),
                  "cc is not installed"));

  LocalCluster cluster;
  LocalNode faultyNode;
  AuditedLoad load;

  @BeforeEach
  void startLoad() {
    cluster = extension.getCluster();
    faultyNode = cluster.getNode(2);
    AuditedLoad.deployCounter(extension.getClient());
    load = new AuditedLoad(extension.getClient(), "load");
  }

  @AfterEach
  void clearFaultsAndAudit() {
    DiskFault.clearFaults(cluster.getNodes());
    try (AuditedLoad audited = load) {
      assertThat(cluster.getNodes()).allMatch(LocalNode::isRunning);
      cluster.waitUntilHealthy();
      audited.assertNoViolations();
    }
    assertThat(extension.runCommand("cluster", "scrub").requireSuccess().output())
        .contains(": 0 repaired");
  }
}
