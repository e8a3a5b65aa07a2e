package io.pinlog.systemtests.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.worker.AccountClient;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(600)
class SplitBackupTest extends BackupTestBase {
  @RegisterExtension
  final ClusterExtension source = new ClusterExtension(options -> options.setPartitionCount(2));

  @RegisterExtension
  final ClusterExtension target =
      new ClusterExtension(options -> options.setNodeCount(1).setPartitionCount(4));

  @Test
  void incrementalBackupAfterASplitRestoresIntoEqualPartitions() throws IOException {
    AccountClient original = new AccountClient(source.getClient());
    original.deployVersion(1, temporaryDirectory);
    List<String> streamIds = IntStream.range(0, 40).mapToObj(key -> "account/" + key).toList();
    streamIds.forEach(streamId -> original.sendDeposit(streamId, 1));
    createBackup(source);
    source.splitPartition(1);
    streamIds.forEach(streamId -> original.sendDeposit(streamId, 10));
    assertThat(createBackup(source).get("recordCount").asInt()).isEqualTo(2 * streamIds.size());

    runBackupCommand(target, "restore").requireSuccess();
    assertThat(readHistories(target)).isEqualTo(readHistories(source));
    AccountClient restored = new AccountClient(target.getClient());
    for (String streamId : streamIds) {
      restored.sendDeposit(streamId, 100);
      assertThat(restored.getBalance(streamId)).isEqualTo(111);
    }
  }
}
