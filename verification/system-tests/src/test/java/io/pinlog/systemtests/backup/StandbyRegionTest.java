package io.pinlog.systemtests.backup;

import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.worker.AccountClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class StandbyRegionTest extends StandbyTestBase {
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(3);

  StandbyRegionTest() {
    super(/* nodeCount= */ 3);
  }

  @Test
  void losesNothingIfThePrimaryShipsItsFinalCut() throws Exception {
    AccountClient accounts = new AccountClient(primary.getClient());
    accounts.deployVersion(1, temporaryDirectory);
    Path effectLog = temporaryDirectory.resolve("effect.log");
    List.of("payer", "deleted").forEach(key -> accounts.sendDeposit("account/" + key, 1));
    accounts.sendSignal(
        "account/payer",
        "Call",
        "{'effect':'retried','mode':'block','logFile':'" + effectLog + "'}");
    try (CliProcess _ = startShipper()) {
      startFollowing();
      assertRefused(standby, "The cluster is a standby");
      assertThatThrownBy(
              () -> new AccountClient(standby.getClient()).deployVersion(1, temporaryDirectory))
          .hasMessageContaining("The cluster is a standby");
      assertFailure(runBackupCommand(standby, "restore"), "found a standby");
      assertFailure(primary.runCommand("cluster", "promote"), "Expected a standby");
    }

    LocalNode follower = standby.getCluster().getNode(0);
    follower.kill();
    CliProcess.Result shipped;
    List<JsonNode> reports;
    Map<String, List<ByteString>> histories;
    try (CliProcess shipper = startShipper()) {
      follower.start();
      accounts.sendSignal("account/deleted", "Close", "{}");
      primary.runCommand("workflow", "delete", "account/deleted", "--yes").requireSuccess();
      primary.splitPartition(1);
      accounts.deployVersion(2, temporaryDirectory);
      IntStream.range(0, 20).forEach(index -> accounts.sendDeposit("account/" + index, index));
      awaitCurrentCut();
      assertThat(Files.readAllLines(effectLog)).hasSize(1);
      accounts.sendDeposit("account/last", 7);
      histories = readHistories(primary);

      reports =
          Stream.generate(
                  () ->
                      standby.startCommand(Map.of(), "cluster", "promote", "--wait=120", "--json"))
              .limit(2)
              .toList()
              .stream()
              .map(command -> command.awaitResult(COMMAND_TIMEOUT).requireSuccess().parseJson())
              .toList();
      shipped = shipper.awaitResult(COMMAND_TIMEOUT);
    }

    assertThat(shipped.requireSuccess().output()).contains("The cluster is fenced");
    assertThat(reports.getFirst().get("complete").asBoolean()).isTrue();
    assertThat(reports.getFirst().get("partitions")).hasSize(3);
    assertThat(reports).containsOnly(promoteStandby());
    assertRefused(primary, "The cluster is fenced");
    assertThat(readHistories(primary)).isEqualTo(histories);
    assertThat(readHistories(standby)).isEqualTo(histories).doesNotContainKey("account/deleted");
    AccountClient promoted = new AccountClient(standby.getClient());
    promoted.sendDeposit("account/last", 1);
    assertThat(promoted.getBalance("account/last")).isEqualTo(8);
    Files.createFile(Path.of(effectLog + ".unblock"));
    waitUntil(() -> promoted.getBalance("account/payer") == 101);
    List<String> attempts = Files.readAllLines(effectLog);
    assertThat(attempts)
        .hasSize(2)
        .allMatch(line -> line.startsWith(attempts.getFirst().substring(0, 32)));
    promoted.deployVersion(3, temporaryDirectory);
    assertThat(standby.runCommand("cluster", "scrub").requireSuccess().output())
        .contains(": 0 repaired");
  }

  /** Waits for all replicas of the three partitions. */
  private void awaitCurrentCut() {
    long timeMs = System.currentTimeMillis();
    waitUntil(
        () ->
            listReplicas(standby)
                    .filter(replica -> replica.getStandby().getCutTimeMs() > timeMs)
                    .count()
                == 3 * 3);
  }
}
