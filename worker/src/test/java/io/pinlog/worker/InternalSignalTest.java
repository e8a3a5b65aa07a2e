package io.pinlog.worker;

import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Deliveries;
import io.pinlog.api.v1.ErrorCode;
import org.junit.jupiter.api.Test;

class InternalSignalTest extends WorkerTestBase {
  @Test
  void subtypeOfInternalInterfaceIsAcceptedOnlyFromWorkflows() {
    String source =
        AccountReleases.SOURCE
            .replace("new Deposit(amount)", "new Withdraw(amount)")
            .replaceFirst(
                "record Withdraw\\(.*?\\) implements ",
                "@io.pinlog.sdk.Internal interface Debit {} $0 Debit, ");

    partition.deployVersions(
        assignVersion(1, AccountReleases.compileRelease(source.replace("handler-v1", "handler-v2")))
            .setShadowRelease(AccountReleases.compileRelease(source)));
    restartWorker();
    String receiverId = STREAM + "-receiver";
    worker.sendDeposit(STREAM, 10);
    worker.sendDeposit(receiverId, 10);

    worker.sendSignal(STREAM, "Transfer", "{'target':'" + receiverId + "','count':1}");
    waitUntil(() -> partition.readRecords(STREAM).size() == 3);

    assertThat(partition.readRecords(STREAM).getLast().getPayload().getType())
        .isEqualTo(Deliveries.DELIVERED_TYPE);
    assertThat(partition.readRecords(receiverId).getLast().hasDeliveryId()).isTrue();
    assertFailure(
        worker.startSignal(receiverId, "client", "Withdraw", "{'amount':1}"),
        ErrorCode.INVALID_ARGUMENT);
  }
}
