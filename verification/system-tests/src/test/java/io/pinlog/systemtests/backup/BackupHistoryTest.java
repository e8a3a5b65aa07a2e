package io.pinlog.systemtests.backup;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.DirectoryCopies.copyDirectory;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.backup.BackupLocation;
import io.pinlog.backup.BackupWriter;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Processes;
import io.pinlog.systemtests.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a backup may assume about the earlier ones in its directory, and about their files. */
@Timeout(600)
class BackupHistoryTest extends BackupTestBase {
  @RegisterExtension
  final ClusterExtension source =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(1));

  @RegisterExtension
  final ClusterExtension target =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(1));

  @Test
  void partitionWithAnotherHistoryIsCopiedInFull() throws IOException {
    LocalNode node = source.getCluster().getNode(0);
    Path snapshot = temporaryDirectory.resolve("snapshot");
    createStreams("common", 2);
    node.stop();
    copyDirectory(node.getDataDirectory(), snapshot);
    startNode(node);
    createStreams("lost", 3);
    createBackup(source);

    node.kill();
    MoreFiles.deleteRecursively(node.getDataDirectory());
    copyDirectory(snapshot, node.getDataDirectory());
    startNode(node);
    createStreams("second", 20);
    createBackup(source);

    runBackupCommand(target, "restore").requireSuccess();
    assertThat(readHistories(target)).hasSize(22).isEqualTo(readHistories(source));
    runBackupCommand(target, "verify", "--number", "1").requireSuccess();
  }

  @Test
  void partitionWithAnotherDeletionAtTheSameLogIndexIsCopiedInFull() throws IOException {
    LocalNode node = source.getCluster().getNode(0);
    Path snapshot = temporaryDirectory.resolve("snapshot");
    createStreams("common", 3);
    node.stop();
    copyDirectory(node.getDataDirectory(), snapshot);
    startNode(node);
    await(new RetentionClient(source.getClient()).deleteStream("ledger/common-0"));
    createBackup(source);

    node.kill();
    MoreFiles.deleteRecursively(node.getDataDirectory());
    copyDirectory(snapshot, node.getDataDirectory());
    startNode(node);
    await(new RetentionClient(source.getClient()).deleteStream("ledger/common-1"));
    createBackup(source);

    runBackupCommand(target, "restore").requireSuccess();
    assertThat(readHistories(target)).hasSize(2).isEqualTo(readHistories(source));
  }

  /** The records that follow the marker omit a stream whose deletion the old disk has undone. */
  @Test
  void partitionThatHasTheMarkerButNotALaterDeletionIsCopiedInFull() throws Exception {
    LocalNode node = source.getCluster().getNode(0);
    Path snapshot = temporaryDirectory.resolve("snapshot");
    createStreams("common", 3);
    Fault fault =
        () -> {
          node.stop();
          copyDirectory(node.getDataDirectory(), snapshot);
          startNode(node);
          await(new RetentionClient(source.getClient()).deleteStream("ledger/common-0"));
        };
    new BackupWriter(
            interceptOnce(source, request -> request.getBackupRequest().hasUpload(), fault),
            new BackupLocation(getBackupDirectory()))
        .writeBackup("", _ -> {});
    node.kill();
    MoreFiles.deleteRecursively(node.getDataDirectory());
    copyDirectory(snapshot, node.getDataDirectory());
    startNode(node);
    createStreams("second", 20);

    createBackup(source);
    runBackupCommand(target, "restore").requireSuccess();

    assertThat(readHistories(target)).hasSize(23).isEqualTo(readHistories(source));
  }

  @Test
  void partitionWithTheSameHistoryGetsAnIncrementAroundDeletions() throws IOException {
    var retention = new RetentionClient(source.getClient());
    createStreams("first", 4);
    await(retention.deleteStream("ledger/first-0"));
    createBackup(source);
    createBackup(source);
    await(retention.deleteStream("ledger/first-1"));
    createBackup(source);
    createStreams("second", 1);
    await(retention.deleteStream("ledger/first-2"));
    createBackup(source);
    createStreams("third", 1);
    createBackup(source);

    // A full copy would omit the two streams that were deleted after the first backup.
    assertThat(createBackup(source).get("recordCount").asInt()).isEqualTo(5);
    runBackupCommand(target, "restore").requireSuccess();
    assertThat(readHistories(target)).hasSize(3).isEqualTo(readHistories(source));
  }

  @Test
  void readOnlyBackupIsRestored() throws Exception {
    createStreams("first", 2);
    createBackup(source);
    try (Stream<Path> files = Files.walk(getBackupDirectory())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--------"));
      }
    }
    List<String> command = new ArrayList<>();
    if (Files.isWritable(getBackupDirectory().resolve("lock"))) {
      // Root ignores the files' modes.
      command.addAll(
          List.of("setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"));
    }
    command.addAll(
        Processes.createPinlogCommand(
            List.of("-Xmx512m"),
            List.of(
                "backup",
                "restore",
                getBackupDirectory().toString(),
                "--address",
                target.getCluster().getAddresses())));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(readHistories(target)).hasSize(2).isEqualTo(readHistories(source));
  }

  private void createStreams(String prefix, int streamCount) {
    StoreClient store = new StoreClient(source.getClient());
    for (int index = 0; index < streamCount; index++) {
      String streamId = "ledger/%s-%d".formatted(prefix, index);
      await(
          store.appendRecords(
              AppendRequest.newBuilder()
                  .setStreamId(streamId)
                  .setEpoch(await(store.acquireStream(streamId, "writer")))
                  .addRecords(
                      StreamRecord.newBuilder()
                          .setRequestId("first")
                          .setPayload(Payload.newBuilder().setType("Debited")))
                  .build()));
    }
  }

  private void startNode(LocalNode node) {
    node.start();
    source.getCluster().waitUntilHealthy();
  }
}
