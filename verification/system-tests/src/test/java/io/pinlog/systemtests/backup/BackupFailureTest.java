package io.pinlog.systemtests.backup;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.backup.BackupLocation;
import io.pinlog.backup.BackupRestorer;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.storage.wal.ChecksummedFile;
import io.pinlog.storage.wal.DiskDirectory;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.worker.AccountClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Interrupted commands, damaged backups and unsuitable targets. */
@Timeout(600)
class BackupFailureTest extends BackupTestBase {
  @RegisterExtension
  final ClusterExtension source =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(2));

  @RegisterExtension
  final ClusterExtension target =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(2));

  @Test
  void refusesBadInputAndResumesAfterInterruptions() throws Exception {
    AccountClient original = new AccountClient(source.getClient());
    original.deployVersion(1, temporaryDirectory);
    original.sendDeposit("account/a", 1);
    // What a power failure can leave of a backup: damaged files without a manifest.
    Path progressDirectory = Files.createDirectories(getBackupDirectory().resolve("progress"));
    Files.write(progressDirectory.resolve("slots-0-8192.progress"), new byte[100_000]);
    Files.write(getBackupDirectory().resolve("000001.manifest.tmp"), new byte[100_000]);
    assertFailure(runBackupCommand(target, "restore"), "has no complete backup");
    String backupId = createBackup(source).get("backupId").asText();
    Map<String, List<ByteString>> histories = readHistories(source);
    Path recordFile = findLargestPiece();
    original.sendDeposit("account/a", 2);
    createBackup(source);
    assertFailure(runBackupCommand(target, "create"), "use a new directory");
    assertFailure(runBackupCommand(source, "restore"), "Expected an empty cluster");

    assertCorruptionIsRefused(recordFile, "expected SHA-256");
    assertCorruptionIsRefused(getBackupDirectory().resolve("000002.manifest"), "Checksum mismatch");
    Path movedFile = Files.move(recordFile, temporaryDirectory.resolve("moved"));
    assertFailure(runBackupCommand(target, "restore"), "found no file");
    assertFailure(runBackupCommand(source, "create"), "found no file");
    Files.move(movedFile, recordFile);
    runBackupCommand(target, "verify").requireSuccess();
    DiskDirectory files = DiskDirectory.open(getBackupDirectory());
    new ChecksummedFile(files, "000003.manifest", 4).saveContent(new byte[0]);
    assertFailure(runBackupCommand(target, "restore"), "expected version 3, found 4");
    byte[] manifest = new ChecksummedFile(files, "000002.manifest", 3).loadContent();
    new ChecksummedFile(files, "000003.manifest", 3)
        .saveContent(
            BackupManifest.parseFrom(manifest).toBuilder()
                .setFeatureLevel(6)
                .build()
                .toByteArray());
    assertFailure(runBackupCommand(target, "restore"), "feature level 6, found 5");
    assertThat(readHistories(target)).isEmpty();

    beginRestore(backupId);
    target.getCluster().getNode(0).kill();
    target.getCluster().getNode(0).start();
    AccountClient.waitUntil(() -> target.getCluster().findLeader(1).isPresent());
    WorkflowClient workflows =
        new WorkflowClient(target.getClient().withTimeout(Duration.ofSeconds(1)));
    assertThatThrownBy(() -> await(workflows.getWorkflow("account/a")))
        .isInstanceOfSatisfying(
            PinlogException.class, error -> assertThat(error.isRetryable()).isTrue());
    assertFailure(
        runBackupCommand(target, "restore", "--number", "2"),
        "an unfinished restore of backup " + backupId);

    interruptBetweenActivations();
    assertThat(readHistories(target)).as("the nodes complete the activation").isEqualTo(histories);
    runBackupCommand(target, "restore", "--number", "1").requireSuccess();
    assertThat(readHistories(target)).isEqualTo(histories);
    assertThat(new AccountClient(target.getClient()).getBalance("account/a")).isEqualTo(1);
    assertFailure(
        runBackupCommand(target, "restore", "--number", "1"), "Expected an empty cluster");
  }

  private void interruptBetweenActivations() throws IOException {
    PinlogClient client =
        interceptOnce(
            target,
            request -> request.getRestoreCommand().hasActivate() && request.getSlot() > 0,
            () -> {
              throw new IOException("Interrupted");
            });
    BackupLocation location = new BackupLocation(getBackupDirectory());
    BackupRestorer restorer = new BackupRestorer(client, location, location.readManifest(1));
    assertThatThrownBy(() -> restorer.restoreBackup(_ -> {})).hasMessageContaining("Interrupted");
  }

  private Path findLargestPiece() throws IOException {
    try (Stream<Path> files = Files.walk(getBackupDirectory())) {
      return files
          .filter(file -> file.getFileName().toString().matches("[0-9a-f]{64}"))
          .max(Comparator.comparingLong(file -> file.toFile().length()))
          .orElseThrow();
    }
  }

  private void assertCorruptionIsRefused(Path file, String message) throws IOException {
    byte[] content = Files.readAllBytes(file);
    byte[] corrupted = Arrays.copyOf(content, content.length);
    corrupted[corrupted.length / 2]++;
    FileTime modificationTime = Files.getLastModifiedTime(file);
    Files.setLastModifiedTime(Files.write(file, corrupted), modificationTime);
    assertFailure(runBackupCommand(target, "restore"), message);
    assertFailure(runBackupCommand(source, "create"), message);
    Files.write(file, content);
  }

  private void beginRestore(String backupId) {
    RestoreCommand.Builder begin =
        RestoreCommand.newBuilder().setBackupId(backupId).setBegin(Empty.getDefaultInstance());
    for (int groupId = 1; groupId <= 2; groupId++) {
      await(
          target
              .getClient()
              .execute(Request.newBuilder().setGroupId(groupId).setRestoreCommand(begin).build()));
    }
  }
}
