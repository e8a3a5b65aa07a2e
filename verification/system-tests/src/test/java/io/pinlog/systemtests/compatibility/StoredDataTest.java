package io.pinlog.systemtests.compatibility;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.core.testing.KnownIssue;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportPlanner;
import io.pinlog.importer.Importer;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.worker.AccountClient;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens what each release wrote under {@code scripts/create-compatibility-fixture}, and what 0.3.0
 * made of the earlier ones under {@code scripts/upgrade-compatibility-fixture}.
 */
@Timeout(600)
class StoredDataTest {
  /** The cluster maps of the fixtures hold these ports. */
  private static final Map<String, Integer> BASE_PORTS =
      Map.of("0.1.0", 23_971, "0.2.0", 16_971, "0.3.0", 10_971, "0.4.0", 23_961);

  /** The fixture's archive URL is relative to a node's working directory. */
  private static final Path ARCHIVE_PATH = Path.of("target/compatibility-archive");

  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(3);

  @TempDir Path directory;

  private void extractFixture(String release) throws Exception {
    extractArchive(release);
    Files.deleteIfExists(ARCHIVE_PATH);
    Files.createSymbolicLink(ARCHIVE_PATH, directory.resolve(ARCHIVE_PATH));
  }

  private void extractArchive(String name) throws Exception {
    Path archive = Path.of("src/test/resources/compatibility/" + name + ".tar.gz");
    Process tar =
        new ProcessBuilder(
                "tar", "--no-same-owner", "-xzf", archive.toString(), "-C", directory.toString())
            .start();
    assertThat(tar.waitFor()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0"})
  void refusesADirectoryOfAnEarlierLevelAndChangesNoByte(String release) throws Exception {
    extractFixture(release);
    Path nodeDirectory = directory.resolve("node-1");
    Map<Path, ByteString> expectedFiles = readFiles(nodeDirectory);
    String address = "127.0.0.1:" + BASE_PORTS.get(release);

    assertThatThrownBy(
            () ->
                new CliProcess(
                        directory,
                        Map.of(),
                        "node",
                        "--data-dir",
                        nodeDirectory.toString(),
                        "--listen",
                        address,
                        "--join",
                        address)
                    .awaitResult(COMMAND_TIMEOUT)
                    .requireSuccess())
        .hasMessageContainingAll("release 0.3.0", "finalize-upgrade");
    assertThat(readFiles(nodeDirectory)).isEqualTo(expectedFiles);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  void opensDataDirectoriesAndContinuesTheirWork(String release) throws Exception {
    extractFixture(release);
    if (!release.equals("0.3.0")) {
      for (int index = 1; index <= 3; index++) {
        MoreFiles.deleteRecursively(directory.resolve("node-" + index));
      }
      extractArchive(release + "-through-0.3.0");
    }
    try (LocalCluster cluster =
            LocalCluster.start(createOptions(directory).setBasePort(BASE_PORTS.get(release)));
        PinlogClient client = cluster.connectClient()) {
      assertThat(FeatureLevels.getActiveLevel(await(client.getClusterMap())))
          .isEqualTo(FeatureLevels.THIRD_LEVEL);
      assertContent(cluster, client, release, /* hasIncompleteRows= */ false);

      String backups = directory.resolve("backup").toString();
      runCommand(cluster, "backup", "create", backups);

      String warnings = runProcess(cluster, "cluster", "finalize-upgrade").errorOutput();
      if (release.equals("0.3.0")) {
        runCommand(cluster, "backup", "create", backups);
        assertRestoredHistories(2);
        assertRestoredHistories(3);
      }
      // The logs are complete, so this node would apply the entries of every level again.
      cluster.getNode(0).stop();
      MoreFiles.deleteRecursively(directory.resolve("node-1/groups"));
      cluster.getNode(0).start();
      cluster.waitUntilHealthy();
      runCommand(cluster, "cluster", "scrub");
      // The later fixtures have a reset, and the projector does not declare that it ignores one.
      boolean hasReset = !release.equals("0.1.0");
      assertThat(warnings.contains("now fail")).as(warnings).isEqualTo(hasReset);
      waitUntil(() -> hasIncompleteRows(client) == hasReset);
      assertContent(cluster, client, release, hasReset);

      boolean needsResync = !release.equals("0.3.0");
      completeImport(client, needsResync);
      // The pending transfer, and a row that a resynchronization retracts and imports again.
      waitUntil(
          () ->
              new AccountClient(client).getBalance("wallet/unfinished:1")
                  == (needsResync ? 33 : 31));
      runCommand(cluster, "finalize", "wallet");
      runCommand(cluster, "replay");
      WorkflowClient workflows = new WorkflowClient(client);
      assertThatThrownBy(() -> await(workflows.cancelWorkflow("wallet/completed:1", "early", "")))
          .hasMessageContaining("ignoresStateChanges");
      deployIgnoringProjector(cluster);
      waitUntil(() -> !hasIncompleteRows(client));
      await(workflows.cancelWorkflow("wallet/completed:1", "cancel", ""));
      // The later fixtures have this policy.
      if (release.equals("0.1.0")) {
        runCommand(cluster, "retention", "set", "wallet", "--closed-after", "1s");
      }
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
      assertThat(Files.getPosixFilePermissions(directory.resolve("node-1")))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  void restoresBackupAndRollsBackItsTakeover(String release) throws Exception {
    extractFixture(release);
    try (LocalCluster cluster =
            LocalCluster.start(
                createOptions(directory.resolve("restored")).setNodeCount(1).setPartitionCount(4));
        PinlogClient client = cluster.connectClient()) {
      runCommand(cluster, "backup", "restore", directory.resolve("backup").toString());

      // These backups have no projection rows, and only that of 0.1.0 has no deleted stream.
      assertContent(cluster, client, release, !release.equals("0.1.0"));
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
  void opensDataDirectoriesOfLevelFourAndContinuesTheirWork() throws Exception {
    extractFixture("0.4.0");
    try (LocalCluster cluster =
            LocalCluster.start(createOptions(directory).setBasePort(BASE_PORTS.get("0.4.0")));
        PinlogClient client = cluster.connectClient()) {
      assertThat(FeatureLevels.getActiveLevel(await(client.getClusterMap())))
          .isEqualTo(FeatureLevels.FOURTH_LEVEL);
      assertContent(cluster, client, "0.4.0", /* hasIncompleteRows= */ false);
      runCommand(cluster, "rollback", "wallet");

      runCommand(cluster, "cluster", "finalize-upgrade");

      JobFixture.assertJobsContinue(client);
      runCommand(cluster, "backup", "create", directory.resolve("backup").toString());
      runCommand(cluster, "cluster", "scrub");
      runCommand(cluster, "replay");
    }
  }

  @Test
  void restoresBackupOfLevelFour() throws Exception {
    extractFixture("0.4.0");
    try (LocalCluster cluster =
            LocalCluster.start(
                createOptions(directory.resolve("restored")).setNodeCount(1).setPartitionCount(4));
        PinlogClient client = cluster.connectClient()) {
      runCommand(cluster, "backup", "restore", directory.resolve("backup").toString());

      assertContent(cluster, client, "0.4.0", /* hasIncompleteRows= */ false);
      JobFixture.assertJobsContinue(client);
      runCommand(cluster, "finalize", "wallet");
    }
  }

  @Test
  @KnownIssue(symptom = "rows precede feature level 4")
  void partitionWithUpgradedRowsSplitsAfterADeletion() throws Exception {
    extractFixture("0.3.0");
    try (LocalCluster cluster =
            LocalCluster.start(createOptions(directory).setBasePort(BASE_PORTS.get("0.3.0")));
        PinlogClient client = cluster.connectClient()) {
      runCommand(cluster, "cluster", "finalize-upgrade");

      runCommand(
          cluster, "cluster", "split", "" + findPartition(client, "wallet/deleted").getGroupId());
    }
  }

  @Test
  @KnownIssue(symptom = "--yes exited with code 1: UNAVAILABLE")
  void deletionAfterARestoreNeedsNoOtherPartition() throws Exception {
    extractFixture("0.1.0");
    try (LocalCluster cluster =
            LocalCluster.start(
                createOptions(directory.resolve("restored")).setNodeCount(4).setPartitionCount(4));
        PinlogClient client = cluster.connectClient()) {
      runCommand(cluster, "backup", "restore", directory.resolve("backup").toString());
      deployIgnoringProjector(cluster);
      ClusterMap map = await(client.getClusterMap());
      List<Long> survivorIds = map.getGroups(0).getReplicaNodeIdsList().subList(0, 2);
      String streamId =
          IntStream.range(0, 100)
              .mapToObj(key -> "wallet/closed-" + key)
              .filter(
                  id -> findPartition(client, id).getReplicaNodeIdsList().containsAll(survivorIds))
              .findFirst()
              .orElseThrow();
      // A delivery of feature level 1 has such a request ID.
      await(
          new AccountClient(client)
              .startSignal(streamId, "a".repeat(32), "Deposit", "{'amount':1}"));
      runCommand(cluster, "workflow", "cancel", streamId);
      List<String> survivorAddresses =
          survivorIds.stream().map(id -> ClusterMaps.requireNode(map, id).getAddress()).toList();
      cluster.getNodes().stream()
          .filter(node -> !survivorAddresses.contains(node.getAddress()))
          .forEach(LocalNode::kill);

      runCommand(cluster, "workflow", "delete", streamId, "--yes");
    }
  }

  private static GroupInfo findPartition(PinlogClient client, String streamId) {
    return await(new ClusterClient(client).listPartitions()).stream()
        .filter(group -> Slots.containsSlot(group.getSlots(), Slots.computeSlot(streamId)))
        .findAny()
        .orElseThrow();
  }

  /** Backup 2 continues that of 0.3.0 at feature level 3, and backup 3 is the first of level 4. */
  private void assertRestoredHistories(int number) throws IOException {
    try (LocalCluster cluster =
            LocalCluster.start(
                createOptions(directory.resolve("restored-" + number))
                    .setNodeCount(1)
                    .setPartitionCount(4));
        PinlogClient client = cluster.connectClient()) {
      runCommand(
          cluster,
          "backup",
          "restore",
          directory.resolve("backup").toString(),
          "--number=" + number);
      assertHistories(cluster, client, 21);
    }
  }

  private void assertContent(
      LocalCluster cluster, PinlogClient client, String release, boolean hasIncompleteRows)
      throws IOException {
    boolean isFirstRelease = release.equals("0.1.0");
    assertHistories(cluster, client, isFirstRelease ? 20 : release.equals("0.4.0") ? 23 : 21);
    ProjectionClient projections = new ProjectionClient(client);
    waitUntil(() -> await(projections.getStatus("deposits")).getLagMs() == 0);
    assertThat(hasIncompleteRows(client)).isEqualTo(hasIncompleteRows);
    if (!isFirstRelease) {
      assertResetsAndDeletions(cluster, client);
    }
  }

  private static boolean hasIncompleteRows(PinlogClient client) {
    return await(new ProjectionClient(client).getStatus("deposits")).getIsIncomplete();
  }

  private void deployIgnoringProjector(LocalCluster cluster) throws IOException {
    String source =
        Files.readString(Path.of("src/test/resources/compatibility/Wallet.java.txt"))
            .replace("name = \"deposits\"", "name = \"deposits\", ignoresStateChanges = true");
    Path jar =
        Files.write(directory.resolve("ignoring.jar"), ReleaseCompiler.compileRelease(source));
    runCommand(cluster, "deploy", jar.toString(), "--takeover");
  }

  private void assertResetsAndDeletions(LocalCluster cluster, PinlogClient client) {
    AccountClient wallets = new AccountClient(client);
    // After a deposit, a cancellation and a reset.
    assertThat(
            await(wallets.startSignal("wallet/reset", "after-reset", "Deposit", "{'amount':0}"))
                .getPosition())
        .isEqualTo(3);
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

  private void assertHistories(LocalCluster cluster, PinlogClient client, int streamCount)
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
    waitUntil(
        () ->
            runCommand(cluster, "projection", "show", "deposits", "all", "--allow-incomplete")
                .contains("5322"));
    runCommand(cluster, "replay");
  }

  private static Map<Path, ByteString> readFiles(Path root) throws IOException {
    Map<Path, ByteString> contents = new HashMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        contents.put(path, ByteString.copyFrom(Files.readAllBytes(path)));
      }
    }
    return contents;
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
    return runProcess(cluster, arguments).output();
  }

  private CliProcess.Result runProcess(LocalCluster cluster, String... arguments) {
    return new CliProcess(directory, Map.of("PINLOG_ADDRESS", cluster.getAddresses()), arguments)
        .awaitResult(COMMAND_TIMEOUT)
        .requireSuccess();
  }

  /** The fixture has no database, and so no totals for the marker. */
  private void completeImport(PinlogClient client, boolean needsResync)
      throws IOException, InterruptedException {
    ImportConfiguration configuration =
        ConfigurationParser.parseFile(
            Files.writeString(
                directory.resolve("unfinished.yaml"),
                "cutover: {allowUnverified: true}\n",
                StandardOpenOption.APPEND));
    if (needsResync) {
      new ImportPlanner(client, configuration).resynchronizeImport();
    }
    Importer importer = Importer.acquireImport(client, configuration);
    ImportAdministrator administrator = new ImportAdministrator(client, "unfinished");
    administrator.requestCutover(administrator.getStatus().bucketCount());
    Files.writeString(
        directory.resolve("unfinished.jsonl"),
        "{\"pinlog\":\"fence\",\"cutoverId\":\"%s\"}\n"
            .formatted(administrator.getStatus().cutoverId()),
        StandardOpenOption.APPEND);
    importer.runImport();
  }
}
