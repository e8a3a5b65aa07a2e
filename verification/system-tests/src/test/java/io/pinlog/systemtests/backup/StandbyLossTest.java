package io.pinlog.systemtests.backup;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.client.StoreClient;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.systemtests.worker.AccountClient;
import java.io.File;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class StandbyLossTest extends StandbyTestBase {
  StandbyLossTest() {
    super(/* nodeCount= */ 1);
  }

  @Test
  void reportsWhatItLacksAndFencesThePrimaryWithoutAShipper() throws Exception {
    AccountClient accounts = new AccountClient(primary.getClient());
    accounts.deployVersion(1, temporaryDirectory);
    SignalResponse kept =
        await(accounts.startSignal("account/a", "kept", "Deposit", "{'amount':1}"));
    try (CliProcess _ = startShipper()) {
      startFollowing();
    }
    File releases = standby.getCluster().getNode(0).getDataDirectory().resolve("releases").toFile();
    waitUntil(() -> releases.list((_, name) -> name.endsWith(".jar")).length == 1);
    long lossTimeMs = System.currentTimeMillis();
    accounts.sendDeposit("account/a", 10);

    JsonNode report = promoteStandby();

    assertThat(report.get("complete").asBoolean()).isFalse();
    assertThat(report.get("cutTimeMs").asLong()).isLessThan(lossTimeMs);
    int slot = Slots.computeSlot("account/a");
    long logIndex = report.get("partitions").get(2 * slot / Slots.COUNT).get("logIndex").asLong();
    assertThat(new StoreClient(primary.getClient()).scanRecords("account/a", 0))
        .map(record -> record.getLogIndex() <= logIndex)
        .containsExactly(true, false);
    AccountClient promoted = new AccountClient(standby.getClient());
    assertThat(
            await(promoted.startSignal("account/a", "kept", "Deposit", "{'amount':1}")).getDigest())
        .isEqualTo(kept.getDigest());
    assertThat(promoted.getBalance("account/a")).isEqualTo(1);
    waitUntil(
        () ->
            listReplicas(primary).filter(replica -> !replica.getFencedBy().isEmpty()).count() == 2);
    assertRefused(primary, "The cluster is fenced");
    MetadataClient metadata =
        new MetadataClient(primary.getClient().withTimeout(Duration.ofSeconds(1)));
    waitUntil(
        () ->
            await(
                metadata
                    .putEntry("test/" + UUID.randomUUID(), ByteString.EMPTY, 0)
                    .handle(
                        (_, error) -> String.valueOf(error).contains("The cluster is fenced"))));
    assertFailure(
        primary.runCommand("cluster", "init", "--standby-of", getBackupDirectory().toString()),
        "Another standby");
    assertFailure(runBackupCommand(primary, "create"), "has a continuous backup");
  }
}
