package io.pinlog.systemtests.backup;

import static io.pinlog.systemtests.NodeFiles.corruptFile;
import static io.pinlog.systemtests.disk.DiskTestSupport.readMetric;
import static io.pinlog.systemtests.disk.DiskTestSupport.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.LayerKind;
import io.pinlog.api.v1.Request;
import io.pinlog.backup.BackupLocation;
import io.pinlog.backup.BackupRestorer;
import io.pinlog.backup.BackupWriter;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.cluster.AuditedLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every node crashes, and files are damaged, in the middle of a backup and of its restore. */
@Timeout(600)
class BackupPowerFailureTest extends BackupTestBase {
  private static final int RECORD_COUNT = 1_000;
  private static final int RECORD_BYTES = 512;

  /** The background replay would read the damaged records first. */
  @RegisterExtension
  final ClusterExtension source =
      new ClusterExtension(
          options ->
              options
                  .setPartitionCount(1)
                  .putEnvironmentVariable(
                      "PINLOG_WORKER_JAVA_OPTIONS", "-Dpinlog.backgroundReplayPercent=0"));

  @RegisterExtension
  final ClusterExtension target = new ClusterExtension(options -> options.setPartitionCount(2));

  private final List<Path> damagedFiles = new ArrayList<>();

  @Test
  void restoredClusterHasEveryRecord() throws Exception {
    AuditedLoad.deployCounter(source.getClient());
    BackupLocation location =
        new BackupLocation(
            Files.createDirectory(getBackupDirectory()).toUri().toString(), Map.of());
    try (AuditedLoad load = new AuditedLoad(source.getClient(), "load")) {
      load.writeRecords(RECORD_COUNT);
      writeBackup(interceptOnce(source, this::uploadsRecords, this::damageLeader), location);
      // Only the upload has read the file, so it has caused the repair.
      waitUntil(() -> Files.notExists(damagedFiles.getFirst()));
      source.getCluster().waitUntilHealthy();
      load.writeRecords(RECORD_COUNT);
      load.assertNoViolations();
    }
    BackupManifest manifest =
        writeBackup(
            interceptOnce(source, this::uploadsRecords, () -> restartNodes(source)), location);
    Map<String, List<ByteString>> histories = readHistories(source);
    source.getCluster().getNodes().forEach(LocalNode::kill);
    runBackupCommand(target, "verify").requireSuccess();

    PinlogClient client =
        interceptOnce(
            target, request -> request.getRestoreCommand().hasBegin(), this::damageStaging);
    new BackupRestorer(client, location, manifest).restoreBackup(_ -> {});

    assertThat(damagedFiles).hasSize(3);
    assertThat(readHistories(target)).isEqualTo(histories);
    target.getCluster().waitUntilHealthy();
    target.runCommand("cluster", "scrub").requireSuccess();
    assertThat(target.runCommand("cluster", "scrub").requireSuccess().output())
        .contains(": 0 repaired");
  }

  private static BackupManifest writeBackup(PinlogClient client, BackupLocation location)
      throws Exception {
    return new BackupWriter(client, location).writeBackup("", _ -> {}).manifest();
  }

  private boolean uploadsRecords(Request request) {
    return request.getBackupRequest().getUpload().getRange().getKind() == LayerKind.LAYER_RECORDS;
  }

  /** The backup's marker has started a flush. */
  private void damageLeader() throws IOException {
    waitUntil(() -> source.getCluster().findLeader(1).isPresent());
    LocalNode leader = source.getCluster().findLeader(1).orElseThrow();
    waitUntil(() -> readMetric(leader, "pinlog_store_bytes") > RECORD_COUNT * RECORD_BYTES);
    damagedFiles.add(corruptFile(leader, "groups/1", ".records.run"));
  }

  /** Every replica has staged its state by now. */
  private void damageStaging() throws IOException {
    target.getCluster().getNodes().forEach(LocalNode::kill);
    damagedFiles.add(corruptFile(target.getCluster().getNode(0), "staging/1", ".records.run"));
    damagedFiles.add(corruptFile(target.getCluster().getNode(1), "staging/2", "manifest"));
    restartNodes(target);
  }

  private static void restartNodes(ClusterExtension cluster) {
    cluster.getCluster().getNodes().forEach(LocalNode::kill);
    cluster.getCluster().getNodes().forEach(LocalNode::start);
    cluster.getCluster().waitUntilHealthy();
  }
}
