package io.pinlog.systemtests.worker;

import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import io.pinlog.api.v1.FindRequestsRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.monitoring.BrowserTests;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Follows the procedures of docs/reference/repair.md with the command line, on three nodes. */
class RepairTest {
  private static final int WORKFLOW_COUNT = 5000;

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.setNodeCount(3).setPartitionCount(4));

  @TempDir static Path directory;
  private static AccountClient accounts;

  @BeforeAll
  static void deployAccounts() throws IOException {
    accounts = new AccountClient(CLUSTER.getClient());
    accounts.deployVersion(1, directory);
  }

  @AfterEach
  void checkThatEveryHistoryReplays() {
    JsonNode replay = runForJson("replay");
    assertThat(replay.get("streamCount").asLong()).isPositive();
    assertThat(replay.get("mismatchCount").asLong()).isZero();
  }

  @Test
  void findsRetriesAndCancelsAFailingEffect() {
    startFailingEffect("account/stuck");
    waitUntil(
        () ->
            runForJson("workflow list --failing")
                .findValuesAsText("streamId")
                .contains("account/stuck"));
    assertThat(runCommand("workflow query account/stuck").requireSuccess().output())
        .contains("effect:1:0", "hourly", "IOException: requested failure");

    runForJson("workflow retry-task account/stuck effect:1:0");
    waitUntil(
        () ->
            runForJson("workflow query account/stuck").at("/tasks/0/failedAttemptCount").asInt()
                == 2);
    JsonNode workflow = runForJson("workflow cancel-task account/stuck effect:1:0");

    assertThat(workflow.get("tasks")).isEmpty();
    assertThat(workflow.at("/state/balance").asLong()).isEqualTo(1);
  }

  @Test
  void idsSelectOnlyTheWorkflowsThatTheyName() throws IOException {
    for (String streamId : List.of("account/padded", "account/padded ", "account/unique ")) {
      accounts.sendSignal(streamId, "Deposit", "{'amount':1}");
    }
    Path file = Files.writeString(directory.resolve("padded-ids"), "account/padded \n");
    assertThat(runCommand("workflow cancel --ids-from " + file).errorOutput())
        .contains("trailing whitespace");
    assertThat(accounts.getHead("account/padded").getNextPosition()).isEqualTo(1);

    Files.writeString(file, "account/unique \n");
    assertThat(countChanges("workflow cancel --ids-from " + file)).isEqualTo(1);
    assertThat(accounts.getHead("account/unique ").getNextPosition()).isEqualTo(2);
  }

  @Test
  void repeatedBulkResetNeitherResetsAgainNorHidesNewChanges() throws IOException {
    String streamId = "account/repeated";
    String reset =
        "workflow reset --ids-from %s "
            .formatted(Files.writeString(directory.resolve("repeated-ids"), streamId));
    accounts.sendSignal(streamId, "Deposit", "{'amount':1}");
    for (String target : List.of("--undo-signal Deposit", "--to 0")) {
      accounts.sendSignal(streamId, "Deposit", "{'amount':10}");
      assertThat(countChanges(reset + target)).isEqualTo(1);
      accounts.sendSignal(streamId, "Deposit", "{'amount':100}");
      long nextPosition = accounts.getHead(streamId).getNextPosition();

      assertThat(runCommand(reset + target).errorOutput()).contains("1 of 1 workflows failed");
      assertThat(accounts.getHead(streamId).getNextPosition()).isEqualTo(nextPosition);
    }
    assertThat(countChanges(reset + "--to 0 --request-id second")).isEqualTo(1);
  }

  @Test
  void bulkResetIsNotHeldByTheRefusalOfItsDerivedRequestId() throws Exception {
    String streamId = "account/refused";
    String reset =
        "workflow reset --to 1 --ids-from "
            + Files.writeString(directory.resolve("refused-ids"), streamId);
    accounts.sendSignal(streamId, "Deposit", "{'amount':1}");
    assertThat(runCommand(reset + " --request-id reset-to-1").errorOutput()).contains("failed");
    assertThat(
            runCommand("workflow reset " + streamId + " --to 1 --request-id reset-to-1")
                .errorOutput())
        .doesNotContain("stored outcome", "not final");
    accounts.sendSignal(streamId, "Deposit", "{'amount':10}");
    accounts.sendSignal(streamId, "Deposit", "{'amount':100}");

    assertThat(countChanges(reset)).isEqualTo(1);

    assertThat(countChanges(reset)).isZero();
    assertThat(accounts.getBalance(streamId)).isEqualTo(11);
  }

  @Test
  void consoleMetricsAndLogsShowWhatWorkflowsDo() throws Exception {
    startFailingEffect("account/observed");
    accounts.sendSignal(
        "account/observed", "StartTimer", "{'name':'review','delayMs':86400000,'amount':1}");
    waitUntil(
        () ->
            readFromNodes(
                    node ->
                        Resources.toString(
                            URI.create("http://" + node.getAddress() + "/metrics").toURL(), UTF_8))
                .lines()
                .anyMatch(line -> line.matches("pinlog_tasks_failing\\{kind=\"effect\"} [1-9].*")));
    Futures.await(new DeployClient(CLUSTER.getClient()).deployRelease(writeSlowRelease("")));
    IntStream.range(0, 201 * 50)
        .mapToObj(
            index ->
                accounts.startSignal(
                    "slow/" + index % 201, "r" + index, "Tick", "{'index':" + index + "}"))
        .toList()
        .forEach(Futures::await);
    Path delayFile = Files.createFile(directory.resolve("delay"));
    Path slowJar =
        writeSlowRelease(
            "if (new java.io.File(\"%s\").exists()) java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);"
                .formatted(delayFile));

    BrowserTests.runFiles(
        "repair.test.js",
        Map.of(
            "CONSOLE_URL",
            "http://" + CLUSTER.getCluster().getNode(0).getAddress() + "/",
            "SLOW_JAR",
            slowJar.toString()));

    Files.delete(delayFile);
    // The takeover has replayed the first tick, and its shadow executes the second as well.
    accounts.sendSignal("slow/0", "Tick", "{'index':0}");
    waitUntil(
        () ->
            readFromNodes(node -> Files.readString(node.getLogFile()))
                .contains("Stream slow/0 at position 50: Tick zero"));
    assertThat(readFromNodes(node -> Files.readString(node.getLogFile())).lines())
        .filteredOn(line -> line.contains("Tick zero"))
        .hasSize(2);
  }

  @Test
  void reopensTheWorkflowsThatASignalClosed() {
    signalAll("Deposit", "{'amount':3}");
    signalAll("StartTimer", "{'name':'review','delayMs':86400000,'amount':1}");
    signalAll("Close", "{}");
    String reset = "workflow reset --type account --undo-signal Close --since 2020-01-01T00:00UTC";
    assertThat(countChanges(reset.replace("2020", "2999") + " --prefix account/closed-7")).isZero();

    JsonNode dryRun = runForJson(reset + " --dry-run");
    assertThat(dryRun.get("changedCount").asInt()).isEqualTo(WORKFLOW_COUNT);
    assertThat(dryRun.at("/notes/0").asText())
        .isEqualTo("Needs --run timer:review or --skip timer:review for 5,000 workflows");
    assertThat(runCommand("workflow reset account/closed-7 --undo-close --dry-run").output())
        .contains("Needs:", "--run timer:review or --skip timer:review");
    assertThat(runCommand(reset + " --prefix account/closed-499 --request-id bulk").errorOutput())
        .contains("CONFLICT", "11 of 11 workflows failed");
    var lookup =
        FindRequestsRequest.newBuilder().setStreamId("account/closed-499").addRequestIds("bulk");
    assertThat(Futures.await(accounts.store.findRequests(lookup.build())).getOutcomesMap())
        .isEmpty();
    assertThat(runCommand(reset + " --run effect:1:0").errorOutput()).contains("INVALID_ARGUMENT");
    reset += " --run timer:review --skip effect:absent";
    // As after an interruption, some of the workflows are already reset.
    assertThat(countChanges(reset + " --prefix account/closed-1")).isEqualTo(1111);
    assertThat(countChanges(reset)).isEqualTo(WORKFLOW_COUNT - 1111);

    assertThat(
            accounts.store.scanStreams(
                ListStreamsRequest.newBuilder().setStreamIdPrefix("account/closed-").build()))
        .hasSize(WORKFLOW_COUNT)
        .allMatch(
            head -> head.getStatus() == StreamStatus.STREAM_OPEN && head.getNextPosition() == 4);
    assertThat(runForJson("workflow query account/closed-7").findValuesAsText("taskId"))
        .containsExactly("timer:review");
    signalAll("Withdraw", "{'amount':3}");
  }

  @Test
  void undoesAMigrationOfTheWorkflowsInAFile() throws IOException {
    deployExample("counter-v1");
    assertThat(runCommand("replay --jar " + Examples.getReleaseJar("counter-v2")).errorOutput())
        .contains("Nothing was verified");
    for (String key : List.of("a", "b", "c")) {
      accounts.sendSignal("counter/" + key, "Add", "{'amount':2}");
    }
    Futures.await(
        new DeployClient(CLUSTER.getClient()).deployTakeover(Examples.getReleaseJar("counter-v2")));
    Path file =
        Files.writeString(
            directory.resolve("ids"), "\uFEFFcounter/a \r\n\r\ncounter/b\r\ncounter/a");
    assertThat(
            runForJson("workflow migrate counter --from 1 --to 2 --ids-from " + file)
                .get("migratedCount")
                .asInt())
        .isEqualTo(2);
    accounts.sendSignal("counter/a", "Add", "{'amount':5}");
    runForJson("finalize counter");

    assertThat(countChanges("workflow reset --type counter --undo-migration")).isEqualTo(2);

    JsonNode workflow = runForJson("workflow query counter/a");
    assertThat(workflow.get("logicVersion").asInt()).isEqualTo(1);
    assertThat(workflow.at("/state/total").asInt()).isEqualTo(7);
    for (String command : List.of("workflow reset --to 0", "workflow cancel")) {
      assertThat(countChanges(command + " --dry-run --ids-from " + file)).isEqualTo(2);
      assertThat(countChanges(command + " --ids-from " + file)).isEqualTo(2);
      assertThat(countChanges(command + " --ids-from " + file)).isZero();
    }
    // Skipping a closed workflow stores no refusal under the request ID.
    String cancellation = "workflow cancel --request-id again --ids-from " + file;
    assertThat(countChanges(cancellation)).isZero();
    assertThat(countChanges("workflow reset --undo-close --ids-from " + file)).isEqualTo(2);
    assertThat(countChanges(cancellation)).isEqualTo(2);
    assertThat(countChanges(cancellation)).isEqualTo(2);
    assertThat(accounts.getHead("counter/c").getNextPosition()).isEqualTo(1);
    assertThat(runCommand("workflow cancel --status open").errorOutput())
        .contains("INVALID_ARGUMENT", "--type");
  }

  @Test
  void migratesOnlyTheWorkflowsThatMatchTheFilters() throws IOException {
    List<String> keys = List.of("failing", "parked", "plain", "unselected");
    startFailingEffect("account/filter-failing");
    keys.forEach(key -> accounts.sendDeposit("account/filter-" + key, 1));
    accounts.sendSignal("account/filter-parked", "StartFailingTimer", "{'mode':'throw'}");
    waitUntil(() -> accounts.getHead("account/filter-parked").hasParking());
    waitUntil(
        () ->
            runForJson("workflow list --failing")
                .findValuesAsText("streamId")
                .contains("account/filter-failing"));
    accounts.deployVersion(2, directory);

    List<String> filters = List.of(" --failing", " --parked", "pl");
    for (int index = 0; index < filters.size(); index++) {
      String command = "workflow migrate account --from 1 --to 2 --prefix account/filter-";
      assertThat(runForJson(command + filters.get(index)).get("migratedCount").asInt()).isOne();
      assertThat(keys)
          .filteredOn(
              key -> accounts.getHead("account/filter-" + key).getPin().getLogicVersion() == 2)
          .isEqualTo(keys.subList(0, index + 1));
    }
    accounts.sendDeposit("account/filter-failing", 1);
  }

  @Test
  void resetRefusesPendingSignalsInEveryPartition() {
    accounts.sendDeposit("account/sender", 0);
    IntStream.range(0, 12)
        .forEach(
            key ->
                accounts.sendSignal(
                    "account/sender",
                    "Transfer",
                    "{'target':'undeployed/%d','count':1}".formatted(key)));

    runForJson("workflow reset account/sender --to 0");

    assertThat(runForJson("workflow deliveries --sender account/sender").get("deliveries"))
        .isEmpty();
    assertThat(runForJson("workflow deliveries --refused").get("deliveries")).hasSize(12);
  }

  private static void startFailingEffect(String streamId) {
    accounts.sendDeposit(streamId, 0);
    accounts.sendSignal(
        streamId,
        "Call",
        "{'effect':'hourly','mode':'fail','logFile':'%s'}".formatted(directory.resolve("log")));
  }

  private static Path writeSlowRelease(String delayStatement) throws IOException {
    Map<String, byte[]> entries =
        ReleaseCompiler.compileClasses(
            """
            import io.pinlog.sdk.*;
            @Workflow(type = "slow", version = 1, startsOn = Slow.Tick.class)
            public final class Slow implements Logic<Slow.Tick, Slow.Tick> {
              public record Tick(int index) {}
              public Tick applyEvent(Tick state, Tick tick, Context context) {
                %s
                if (tick.index() == 0) context.logInfo("Tick zero");
                return tick;
              }
            }
            """
                .formatted(delayStatement));
    entries.put("META-INF/pinlog/deterministic-classes", "Slow".getBytes(UTF_8));
    return Files.write(directory.resolve("slow.jar"), ReleaseCompiler.createJar(entries));
  }

  private interface NodeReader {
    String readText(LocalNode node) throws IOException;
  }

  private static String readFromNodes(NodeReader reader) throws IOException {
    StringBuilder text = new StringBuilder();
    for (LocalNode node : CLUSTER.getCluster().getNodes()) {
      text.append(reader.readText(node));
    }
    return text.toString();
  }

  private static void deployExample(String name) {
    Futures.await(
        new DeployClient(CLUSTER.getClient()).deployRelease(Examples.getReleaseJar(name)));
  }

  private static void signalAll(String type, String json) {
    IntStream.range(0, WORKFLOW_COUNT)
        .mapToObj(key -> accounts.startSignal("account/closed-" + key, type, type, json))
        .toList()
        .forEach(Futures::await);
  }

  private static int countChanges(String command) {
    return runForJson(command).get("changedCount").asInt();
  }

  private static JsonNode runForJson(String command) {
    return runCommand(command + " --json").requireSuccess().parseJson();
  }

  private static CliProcess.Result runCommand(String command) {
    return CLUSTER.runCommand(command.split(" ", -1));
  }
}
