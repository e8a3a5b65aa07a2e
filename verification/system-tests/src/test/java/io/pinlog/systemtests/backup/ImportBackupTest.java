package io.pinlog.systemtests.backup;

import static io.pinlog.client.Futures.await;
import static io.pinlog.systemtests.worker.AccountClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.client.DeployClient;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.legacy.LegacyDatabase;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.worker.AccountClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A completed import stays completed, and one in progress is restored as abandoned. */
@Timeout(600)
class ImportBackupTest extends BackupTestBase {
  private static final String CLAIM = LegacyDatabase.STREAM_PREFIX + 0;

  @RegisterExtension
  final ClusterExtension source =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(2));

  @RegisterExtension
  final ClusterExtension target =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(2));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoresImport(boolean cutOver) throws Exception {
    await(new DeployClient(source.getClient()).deployRelease(Examples.getReleaseJar("freight-v1")));
    Map<String, List<ByteString>> histories;
    try (LegacyDatabase legacy = LegacyDatabase.createInChangeLog(temporaryDirectory, 50, 1);
        CliProcess importer =
            source.startCommand(
                Map.of(), "import", "start", legacy.writeConfiguration().toString())) {
      legacy.startWriters(50);
      waitUntil(() -> await(new StoreClient(source.getClient()).loadHead(CLAIM)).hasHead());
      if (cutOver) {
        source.runCommand("import", "cutover").requireSuccess();
        importer.awaitResult(Duration.ofMinutes(3)).requireSuccess();
      }
      histories = readHistories(source);
      createBackup(source);
    }

    runBackupCommand(target, "restore").requireSuccess();

    assertContainsHistories(target, histories);
    JsonNode status = target.runCommand("import", "status", "--json").requireSuccess().parseJson();
    assertThat(status.get("phase").asText()).isEqualTo(cutOver ? "COMPLETED" : "ABANDONED");
    StoreClient store = new StoreClient(target.getClient());
    assertThat(await(store.loadHead(CLAIM)).getImporting()).isEqualTo(!cutOver);
    if (cutOver) {
      waitUntil(
          () ->
              store
                  .scanRecords(CLAIM, 0)
                  .anyMatch(record -> record.getKind() == RecordKind.IMPORT_COMPLETED));
      new AccountClient(target.getClient())
          .sendSignal(
              LegacyDatabase.STREAM_PREFIX + "new",
              "Filed",
              "{'shipmentId':'s','claimant':'c','amountCents':5}");
      target.runCommand("replay", "--type", "claim").requireSuccess();
    }
  }
}
