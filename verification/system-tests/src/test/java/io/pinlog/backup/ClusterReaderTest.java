package io.pinlog.backup;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.v1.BackupQuery;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.HistoryTail;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.TableEntry;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.Subscription;
import io.pinlog.client.WorkflowClient;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.worker.AccountClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ClusterReaderTest {
  @RegisterExtension
  final ClusterExtension cluster =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(1));

  @Test
  void commandOfAnOlderReleaseIsRefused() {
    await(new StoreClient(cluster.getClient()).acquireStream("ledger/a", "writer"));
    Request query =
        Request.newBuilder()
            .setSlot(0)
            .setBackupQuery(
                BackupQuery.newBuilder().setReadImportEntries(TableEntry.getDefaultInstance()))
            .build();

    assertThatThrownBy(() -> await(cluster.getClient().execute(query)))
        .hasMessageContaining("of release 0.5.0 or later");
  }

  @Test
  void fullCopyFailsIfTheFirstDeletionWasTrimmedAfterItsStart(@TempDir Path directory)
      throws Exception {
    AccountClient accounts = new AccountClient(cluster.getClient());
    accounts.deployVersion(1, directory);
    accounts.sendDeposit("account/a", 1);
    await(new WorkflowClient(cluster.getClient()).cancelWorkflow("account/a", "cancel", ""));
    List<GroupInfo> partitions = await(new ClusterClient(cluster.getClient()).listPartitions());
    ClusterReader reader = new ClusterReader(cluster.getClient());
    long initialDeletionIndex = reader.readCatalogs(partitions).getFirst().getLastDeletionIndex();

    await(
        new RetentionClient(cluster.getClient())
            .setPolicy(
                RetentionPolicy.newBuilder()
                    .setStreamType("account")
                    .setClosedAfterMs(1000)
                    .setNoticePeriodMs(1000)
                    .build()));
    AccountClient.waitUntil(
        () ->
            reader.readCatalogs(partitions).getFirst().getLastDeletionIndex() > 0
                && hasNoChanges("account"));
    long cutIndex = reader.readCatalogs(partitions).getFirst().getLogIndex();

    assertThatThrownBy(
            () ->
                reader.readChanges(
                    partitions.getFirst(), 0, cutIndex, initialDeletionIndex, _ -> {}))
        .isInstanceOfSatisfying(
            PinlogException.class,
            e ->
                assertThat(e.getFailure().getReason())
                    .isEqualTo(RetentionPolicies.DELETIONS_MISSED));

    // A backup without records or deletions below the same cut has another history.
    PartitionBackup emptyBackup =
        PartitionBackup.newBuilder()
            .setLogIndex(cutIndex)
            .setTail(HistoryTail.getDefaultInstance())
            .build();
    long lastDeletionIndex = reader.readCatalogs(partitions).getFirst().getLastDeletionIndex();
    assertThat(
            HistoryTails.isContinued(reader, partitions.getFirst(), emptyBackup, lastDeletionIndex))
        .isFalse();
  }

  /** An empty poll alone may have timed out. */
  private boolean hasNoChanges(String streamType) throws InterruptedException {
    Subscription subscription = Subscription.open(cluster.getClient(), List.of(streamType));
    return subscription.pollChanges(Duration.ofMillis(500)).isEmpty() && subscription.isCaughtUp();
  }
}
