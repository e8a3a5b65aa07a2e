package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Deliveries;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FailDeliveryRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.client.DeliveryClient;
import io.pinlog.client.EffectClient;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operation of several commands gets {@code DISK_FULL} only if none of them has decided it. */
class FullDiskOutcomeTest extends RemoteEffectTestBase {
  private static final Payload RESULT = TestWorker.createPayload("Deposit", "{'amount':100}");

  private final EffectClient effects = new EffectClient(this::routeRequest, "account", "remote");

  @Test
  void refusedResultLeavesTheLease() {
    String token = leaseEffect(effects);
    refuseCommands(command -> command.hasAppend() || command.hasUpdateEffect());

    assertFailure(effects.completeEffect(token, RESULT), ErrorCode.DISK_FULL);

    assertThat(listTasks().getFirst().getRemote().hasLease()).isTrue();
  }

  @Test
  void keptResultIsAcknowledgedWithoutAPosition() {
    String token = leaseEffect(effects);
    refuseCommands(StoreCommand::hasAppend);

    for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
      assertThat(await(effects.completeEffect(token, RESULT)).hasPosition()).isFalse();
    }

    refuseCommands(_ -> false);
    waitForBalance(STREAM, 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void committedRefusalOfASignalIsAcknowledged(boolean cancelsTask) {
    worker.sendDeposit(STREAM, 0);
    AtomicBoolean isFull = new AtomicBoolean();
    worker.network =
        request -> {
          if (request.hasWorkflow()) {
            return TestWorker.createFailure(ErrorCode.UNAVAILABLE);
          }
          return isFull.get() && TestWorker.isAppend(request)
              ? TestWorker.createFailure(ErrorCode.DISK_FULL)
              : partition.execute(request);
        };
    worker.sendSignal(STREAM, "Transfer", "{'target':'" + OTHER_STREAM + "','count':1}");
    isFull.set(true);

    if (cancelsTask) {
      var request =
          CancelTaskRequest.newBuilder()
              .setStreamId(STREAM)
              .setRequestId("a")
              .setTaskId(listTasks().getFirst().getTaskId());
      await(worker.client.cancelTask(request.build()));
    } else {
      var request = FailDeliveryRequest.newBuilder().setId(Deliveries.parseId(STREAM, "1:0"));
      await(new DeliveryClient(this::routeRequest).failDelivery(request.build()));
    }

    assertThat(partition.getState().getRefusedDeliveryCount()).isEqualTo(1);
    refuseCommands(_ -> false);
    waitUntil(() -> listTasks().isEmpty());
    assertThat(partition.getHead(OTHER_STREAM).getNextPosition()).isZero();
  }

  private void refuseCommands(Predicate<StoreCommand> filter) {
    worker.network =
        request ->
            filter.test(request.getStoreCommand())
                ? TestWorker.createFailure(ErrorCode.DISK_FULL)
                : routeRequest(request);
  }
}
