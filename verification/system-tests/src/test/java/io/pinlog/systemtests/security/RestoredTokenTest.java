package io.pinlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.TokenRole;
import io.pinlog.backup.BackupLocation;
import io.pinlog.backup.BackupRestorer;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.TokenClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.server.membership.ClusterIdFile;
import io.pinlog.storage.wal.ChecksummedFile;
import io.pinlog.storage.wal.DiskDirectory;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.worker.AccountClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class RestoredTokenTest {
  private final SecuredCluster cluster = SecuredCluster.createSingleNode();
  @RegisterExtension final ClusterExtension extension = cluster.extension;

  /** A metadata leader of an earlier release gives a backup no token entries. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void revocationSurvivesARestoreOntoNodesWithTheSameKey(
      boolean hasEntries, @TempDir Path directory) throws Exception {
    String leakedToken = cluster.createToken("leaked", TokenRole.ROLE_ADMIN);
    String keptToken = cluster.createToken("kept", TokenRole.ROLE_ADMIN);
    runCommand("token", "revoke", "leaked");
    runCommand("backup", "create", directory.toString());
    BackupLocation backup = new BackupLocation(directory);
    BackupManifest manifest = backup.readManifest(0);
    if (!hasEntries) {
      editManifest(directory, BackupManifest.Builder::clearTokenEntries);
    }
    replaceDataDirectory();

    runCommand("backup", "restore", directory.toString());

    // A complete restore below feature level 3 leaves the token entries missing too.
    assertThatThrownBy(
            () ->
                new BackupRestorer(extension.getClient(), backup, manifest).restoreBackup(_ -> {}))
        .hasMessageContaining("Expected an empty cluster");
    AccountClient.waitUntil(() -> listTokens(leakedToken).equals("UNAUTHENTICATED"));
    assertThat(listTokens(keptToken)).isEqualTo("OK");
    assertThat(Futures.await(new TokenClient(extension.getClient()).listTokens()))
        .filteredOn(token -> token.getIdentity().getName().equals("kept"))
        .map(token -> token.getIdentity().getRole())
        .containsExactly(TokenRole.ROLE_ADMIN);
    runCommand("token", "revoke", "kept");
    AccountClient.waitUntil(() -> listTokens(keptToken).equals("UNAUTHENTICATED"));
  }

  /** The backups of releases before 0.3.0 list no token. */
  @Test
  void restoredClusterRefusesATokenThatItDoesNotList(@TempDir Path directory) throws Exception {
    String restorerToken = cluster.createToken("restorer", TokenRole.ROLE_ADMIN);
    String unlistedToken = cluster.createToken("unlisted", TokenRole.ROLE_ADMIN);
    runCommand("backup", "create", directory.toString());
    editManifest(directory, manifest -> manifest.clearTokenEntries().clearValidTokens());
    replaceDataDirectory();

    cluster.runCommand(restorerToken, "backup", "restore", directory.toString()).requireSuccess();

    assertThat(cluster.sendGet(unlistedToken, "/v1/streams").statusCode()).isEqualTo(401);
    assertThat(listTokens(restorerToken)).isEqualTo("OK");
    cluster.createToken("unlisted", TokenRole.ROLE_READ);
    assertThat(listTokens(unlistedToken)).isEqualTo("UNAUTHENTICATED");
  }

  @Test
  void revokedNamesOfAnotherKeyAreNotRestored(@TempDir Path directory) throws Exception {
    cluster.createToken("billing", TokenRole.ROLE_READ);
    cluster.createToken("unrevoked", TokenRole.ROLE_READ);
    runCommand("token", "revoke", "billing");
    runCommand("backup", "create", directory.toString());
    editManifest(
        directory,
        manifest -> {
          // The hash that another key would give for the same content.
          byte[] hash = manifest.getTokenKey().getSignatureHash().toByteArray();
          hash[0] ^= 1;
          manifest
              .clearTokenEntries()
              .getTokenKeyBuilder()
              .setSignatureHash(ByteString.copyFrom(hash));
        });
    replaceDataDirectory();
    cluster.createToken("billing", TokenRole.ROLE_READ);

    runCommand("backup", "restore", directory.toString());

    assertThat(Futures.await(new TokenClient(extension.getClient()).listTokens()))
        .hasSize(2)
        .allMatch(token -> token.getRevokedBy().isEmpty());
  }

  @Test
  void restoreRevokesItsOwnTokenLast(@TempDir Path directory) throws Exception {
    String token = cluster.createToken("restorer", TokenRole.ROLE_ADMIN);
    runCommand("token", "revoke", "restorer");
    runCommand("backup", "create", directory.toString());
    replaceDataDirectory();
    String probeToken = cluster.createToken("probe", TokenRole.ROLE_ADMIN);

    BackupLocation backup = new BackupLocation(directory);
    try (PinlogClient client = cluster.connectClient(token)) {
      new BackupRestorer(client, backup, backup.readManifest(0))
          .restoreBackup(
              message -> {
                if (message.equals("Activating partitions")) {
                  // A node that knows this revocation knows every earlier one.
                  runCommand("token", "revoke", "probe");
                  AccountClient.waitUntil(() -> listTokens(probeToken).equals("UNAUTHENTICATED"));
                }
              });
    }

    assertThat(listTokens(probeToken)).isEqualTo("UNAUTHENTICATED");
    AccountClient.waitUntil(() -> listTokens(token).equals("UNAUTHENTICATED"));
  }

  @Test
  void repeatedRestoreRevokesItsOwnTokenAfterTheActivation(@TempDir Path directory)
      throws Exception {
    String token = cluster.createToken("restorer", TokenRole.ROLE_ADMIN);
    runCommand("token", "revoke", "restorer");
    runCommand("backup", "create", directory.toString());
    replaceDataDirectory();

    BackupLocation backup = new BackupLocation(directory);
    try (PinlogClient client = cluster.connectClient(token)) {
      BackupRestorer restorer = new BackupRestorer(client, backup, backup.readManifest(0));
      Consumer<String> interruption =
          message -> {
            if (message.equals("Restoring the remaining token")) {
              throw new CancellationException();
            }
          };
      assertThatThrownBy(() -> restorer.restoreBackup(interruption))
          .isInstanceOf(CancellationException.class);
      assertThat(listTokens(token)).isEqualTo("OK");

      restorer.restoreBackup(_ -> {});
    }

    AccountClient.waitUntil(() -> listTokens(token).equals("UNAUTHENTICATED"));
    assertThatThrownBy(
            () ->
                new BackupRestorer(extension.getClient(), backup, backup.readManifest(0))
                    .restoreBackup(_ -> {}))
        .hasMessageContaining("Expected an empty cluster");
  }

  @Test
  void nodesRevokeTheTokenOfARestoreThatIsNotRepeated(@TempDir Path directory) throws Exception {
    String token = cluster.createToken("restorer", TokenRole.ROLE_ADMIN);
    runCommand("token", "revoke", "restorer");
    runCommand("backup", "create", directory.toString());
    replaceDataDirectory();
    BackupLocation backup = new BackupLocation(directory);
    BackupManifest manifest = backup.readManifest(0);

    try (PinlogClient client = cluster.connectClient(token)) {
      Consumer<String> interruption =
          message -> {
            if (message.equals("Restoring the remaining token")) {
              throw new CancellationException();
            }
          };
      assertThatThrownBy(
              () -> new BackupRestorer(client, backup, manifest).restoreBackup(interruption))
          .isInstanceOf(CancellationException.class);
    }

    AccountClient.waitUntil(() -> listTokens(token).equals("UNAUTHENTICATED"));
    new BackupRestorer(extension.getClient(), backup, manifest).restoreBackup(_ -> {});
  }

  private static void editManifest(Path directory, Consumer<BackupManifest.Builder> editor)
      throws IOException {
    ChecksummedFile file = new ChecksummedFile(DiskDirectory.open(directory), "000001.manifest", 3);
    BackupManifest.Builder manifest = BackupManifest.parseFrom(file.loadContent()).toBuilder();
    editor.accept(manifest);
    file.saveContent(manifest.build().toByteArray());
  }

  private void replaceDataDirectory() throws IOException {
    LocalNode node = extension.getCluster().getNode(0);
    node.kill();
    MoreFiles.deleteRecursively(node.getDataDirectory());
    Files.delete(ClusterIdFile.getDefaultPath(node.getDataDirectory()));
    node.start();
    AccountClient.waitUntil(node::isLive);
    runCommand("cluster", "init", "--partitions", "1");
    extension.getCluster().waitUntilHealthy();
  }

  private String listTokens(String token) {
    try (PinlogClient client = cluster.connectClient(token)) {
      return SecuredCluster.getOutcome(new TokenClient(client).listTokens());
    }
  }

  private void runCommand(String... arguments) {
    cluster.runCommand(cluster.adminToken, arguments).requireSuccess();
  }
}
