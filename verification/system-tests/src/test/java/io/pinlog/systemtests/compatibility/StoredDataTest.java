package io.pinlog.systemtests.compatibility;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.systemtests.worker.AccountClient;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Opens what releases 0.1.0 and 0.2.0 wrote under {@code scripts/create-compatibility-fixture}. */
@Timeout(600)
class StoredDataTest {
  private static final int FIXTURE_BASE_PORT = 23_971;
  private static final int SECOND_FIXTURE_BASE_PORT = 16_971;

  /** The fixture's archive URL is relative to a node's working directory. */
  private static final Path ARCHIVE_PATH = Path.of("target/compatibility-archive");

  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(3);

  @TempDir Path directory;

  private void extractFixture(String release) throws Exception {
    Path archive = Path.of("src/test/resources/compatibility/" + release + ".tar.gz");
    Process tar =
        new ProcessBuilder(
                "tar", "--no-same-owner", "-xzf", archive.toString(), "-C", directory.toString())
            .start();
    assertThat(tar.waitFor()).isZero();
  }

  @Test
  void opensDataDirectoriesAndContinuesTheirWork() throws Exception {
    extractFixture("0.1.0");
    try (LocalCluster cluster =
            LocalCluster.start(createOptions(directory).setBasePort(FIXTURE_BASE_PORT));
        PinlogClient client = cluster.connectClient()) {
      assertThat(FeatureLevels.getActiveLevel(await(client.getClusterMap())))
          .isEqualTo(FeatureLevels.FIRST_LEVEL);
      assertContent(cluster, client, 20);
      ListStreamsRequest failing = ListStreamsRequest.newBuilder().setFailingOnly(true).build();
      assertThatThrownBy(() -> new StoreClient(client).scanStreams(failing).toList())
          .hasMessageContaining("finalize-upgrade");
      Path jar =
          Files.write(
              directory.resolve("logging.jar"),
              ReleaseCompiler.compileRelease(
                  Files.readString(Path.of("src/test/resources/compatibility/Wallet.java.txt"))
                      .replace("long change = 0;", "long change = 0; context.logInfo(\"step\");")));
      assertThatThrownBy(
              () -> runCommand(cluster, "deploy", jar.toString(), "--takeover", "--dry-run"))
          .hasMessageContainingAll("finalize-upgrade", "Context.logInfo");

      var reset =
          AppendRequest.newBuilder()
              .setStreamId("wallet/3")
              .addRecords(
                  StreamRecord.newBuilder().setRequestId("reset").setKind(RecordKind.RESET));
      assertThatThrownBy(() -> await(new StoreClient(client).appendRecords(reset.build())))
          .hasMessageContaining("needs feature level 2");

      RetentionClient retention = new RetentionClient(client);
      await(new WorkflowClient(client).cancelWorkflow("wallet/completed:1", "cancel", ""));
      assertThatThrownBy(() -> await(retention.deleteWorkflow("wallet/completed:1")))
          .hasMessageContaining("finalize-upgrade");
      runCommand(cluster, "cluster", "finalize-upgrade");
      runCommand(cluster, "retention", "set", "wallet", "--closed-after", "1s");
      Files.writeString(
          directory.resolve("unfinished.jsonl"),
          "{\"pinlog\":\"fence\"}\n",
          StandardOpenOption.APPEND);
      runCommand(
          cluster, "import", "start", directory.resolve("unfinished.yaml").toString(), "--cutover");
      AccountClient wallets = new AccountClient(client);
      // One imported row, and the transfer that was pending.
      waitUntil(() -> wallets.getBalance("wallet/unfinished:1") == 31);
      waitUntil(
          () ->
              await(
                  new StoreClient(client)
                      .loadHead("wallet/completed:1")
                      .handle(
                          (_, error) ->
                              error != null
                                  && PinlogException.from(error).getCode()
                                      == ErrorCode.STREAM_DELETED)));
      runCommand(cluster, "finalize", "wallet");
      runCommand(cluster, "replay");
      assertThat(Files.getPosixFilePermissions(directory.resolve("node-1")))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }

  @Test
  void firstLevelRefusesWhatANodeOfUnknownBuildWouldNotCheck() throws Exception {
    extractFixture("0.1.0");
    try (LocalCluster cluster =
            LocalCluster.start(createOptions(directory).setBasePort(FIXTURE_BASE_PORT));
        PinlogClient client = cluster.connectClient()) {
      cluster.getNode(2).stop();
      String problem = "found no answer at " + cluster.getNode(2).getAddress();
      DeployClient deploys = new DeployClient(client);

      assertThatThrownBy(() -> await(deploys.finalizeTakeover("wallet")))
          .hasMessageContaining(problem);
    }
  }

  @Test
  void restoresBackupAndRollsBackItsTakeover() throws Exception {
    extractFixture("0.1.0");
    try (LocalCluster cluster =
            LocalCluster.start(
                createOptions(directory.resolve("restored")).setNodeCount(1).setPartitionCount(4));
        PinlogClient client = cluster.connectClient()) {
      runCommand(cluster, "backup", "restore", directory.resolve("backup").toString());
      assertContent(cluster, client, 20);
      runCommand(cluster, "rollback", "wallet");
      assertThat(new AccountClient(client).sendDeposit("wallet/3", 1).getPosition()).isEqualTo(1);

      Path backupDirectory = directory.resolve("next-backup");
      runCommand(cluster, "backup", "create", backupDirectory.toString());
      cluster.getNode(0).stop();
      assertPrivate(backupDirectory);
      assertPrivate(cluster.getNode(0).getDataDirectory());
    }
  }

  @Test
  void opensAndUpgradesTheDataOfTheSecondLevel() throws Exception {
    extractFixture("0.2.0");
    Files.deleteIfExists(ARCHIVE_PATH);
    Files.createSymbolicLink(ARCHIVE_PATH, directory.resolve(ARCHIVE_PATH));
    try (LocalCluster cluster =
            LocalCluster.start(createOptions(directory).setBasePort(SECOND_FIXTURE_BASE_PORT));
        PinlogClient client = cluster.connectClient()) {
      assertThat(FeatureLevels.getActiveLevel(await(client.getClusterMap())))
          .isEqualTo(FeatureLevels.SECOND_LEVEL);
      assertSecondLevelContent(cluster, client);
      runCommand(cluster, "cluster", "finalize-upgrade");
      Files.writeString(
          directory.resolve("unfinished.jsonl"),
          "{\"pinlog\":\"fence\"}\n",
          StandardOpenOption.APPEND);
      runCommand(
          cluster, "import", "start", directory.resolve("unfinished.yaml").toString(), "--cutover");
      waitUntil(() -> new AccountClient(client).getBalance("wallet/unfinished:1") == 31);
      runCommand(cluster, "finalize", "wallet");
    }
    try (LocalCluster cluster =
            LocalCluster.start(
                createOptions(directory.resolve("restored")).setNodeCount(1).setPartitionCount(4));
        PinlogClient client = cluster.connectClient()) {
      runCommand(cluster, "backup", "restore", directory.resolve("backup").toString());
      assertSecondLevelContent(cluster, client);
    }
  }

  private void assertSecondLevelContent(LocalCluster cluster, PinlogClient client)
      throws IOException {
    assertContent(cluster, client, 21);
    AccountClient wallets = new AccountClient(client);
    // After a deposit, a cancellation and a reset.
    assertThat(wallets.sendDeposit("wallet/reset", 0).getPosition()).isEqualTo(3);
    for (String streamId : List.of("wallet/deleted", "wallet/archived")) {
      assertThatThrownBy(() -> wallets.sendDeposit(streamId, 1))
          .isInstanceOfSatisfying(
              PinlogException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.STREAM_DELETED));
    }
    assertThat(runCommand(cluster, "stream", "read", "wallet/archived", "--archived"))
        .contains("CANCELLED");
    runCommand(cluster, "replay", "wallet/archived", "--archived");
  }

  private void assertContent(LocalCluster cluster, PinlogClient client, int streamCount)
      throws IOException {
    StoreClient store = new StoreClient(client);
    JsonNode heads =
        new ObjectMapper().readTree(directory.resolve("heads.json").toFile()).get("streams");
    assertThat(heads).hasSize(streamCount);
    for (JsonNode head : heads) {
      StreamRecord record =
          store
              .scanRecords(head.get("streamId").asText(), 0)
              .toList()
              .get(head.get("position").asInt());
      assertThat(Hashes.formatHex(record.getDigest())).isEqualTo(head.get("digest").asText());
    }
    AccountClient wallets = new AccountClient(client);
    waitUntil(() -> wallets.getBalance("wallet/timer") == 105);
    waitUntil(() -> wallets.getBalance("wallet/effect") == 107);
    assertThat(wallets.getBalance("wallet/long")).isEqualTo(4_000);
    assertThat(wallets.getBalance("wallet/sender")).isEqualTo(70);
    assertThat(wallets.getBalance("wallet/completed:1")).isEqualTo(1);
    assertThat(
            await(wallets.startSignal("wallet/timer", "r1", "Deposit", "{'amount':100}"))
                .getPosition())
        .isZero();
    // 53 deposits, a transfer, the timer and the effect.
    waitUntil(() -> runCommand(cluster, "projection", "show", "deposits", "all").contains("5322"));
    runCommand(cluster, "replay");
  }

  private static void assertPrivate(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as("%s", path)
            .endsWith("------");
      }
    }
  }

  private static LocalClusterOptions createOptions(Path clusterDirectory) {
    return new LocalClusterOptions(clusterDirectory)
        .setSmallJvms(true)
        .putEnvironmentVariable("PINLOG_SECRET_BANK", "secret");
  }

  private String runCommand(LocalCluster cluster, String... arguments) {
    return new CliProcess(directory, Map.of("PINLOG_ADDRESS", cluster.getAddresses()), arguments)
        .awaitResult(COMMAND_TIMEOUT)
        .requireSuccess()
        .output();
  }
}
