package io.pinlog.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.client.Futures;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.retention.RetentionExtension;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a workflow's current owner may delete it, and other senders do not delay that. */
class DeletionFenceTest extends WorkerTestBase {
  @Test
  void deposedWorkerCannotDeleteAWorkflowThatItsSuccessorClosed() {
    worker.sendDeposit(STREAM, 1);
    TestWorker successor = partition.startWorker();
    successor.sendSignal(STREAM, "Close", "{}");

    assertThatThrownBy(() -> deleteWorkflow(worker, STREAM))
        .hasMessageContaining("found a handoff");
    assertThat(partition.readRecords(STREAM)).hasSize(2);

    deleteWorkflow(successor, STREAM);
    assertFailure(successor.client.getWorkflow(STREAM), ErrorCode.STREAM_DELETED);
  }

  @Test
  void workflowWithoutAFirstLevelDeliveryIsDeletedWithoutListingPendingSignals() {
    restartWorker();
    worker.sendDeposit(STREAM, 0);
    worker.sendSignal(STREAM, "Transfer", "{'target':'account/b','count':1}");
    waitUntil(() -> partition.getHead(STREAM).getNextPosition() == 3);
    worker.sendSignal(OTHER_STREAM, "Close", "{}");
    worker.interceptNext(
        request -> request.getStoreQuery().hasListDeliveries(),
        _ -> TestWorker.createFailure(ErrorCode.CONFLICT));

    deleteWorkflow(worker, OTHER_STREAM);

    assertFailure(worker.client.getWorkflow(OTHER_STREAM), ErrorCode.STREAM_DELETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clusterInitializedAtTheThirdLevelListsPendingSignalsOnlyAfterARestore(boolean isRestored) {
    partition.initialFeatureLevel = FeatureLevels.THIRD_LEVEL;
    restartWorker();
    worker.sendDeposit(STREAM, 0);
    Futures.await(worker.startSignal(STREAM, "a".repeat(32), "Close", "{}"));
    AtomicBoolean isListed = new AtomicBoolean();
    worker.network =
        request -> {
          if (request.getStoreQuery().hasListDeliveries()) {
            isListed.set(true);
          }
          return partition
              .execute(request)
              .thenApply(
                  response -> {
                    Response.Builder edited = response.toBuilder();
                    if (response.getStore().hasRetentionState()) {
                      edited.getStoreBuilder().getRetentionStateBuilder().setRestored(isRestored);
                    }
                    return edited.build();
                  });
        };

    deleteWorkflow(worker, STREAM);

    assertThat(isListed.get()).isEqualTo(isRestored);
  }

  @Test
  void deletionsShareOneScanOfTheirOwnStreamType() {
    List<String> streamIds = List.of(STREAM, OTHER_STREAM);
    streamIds.forEach(id -> worker.sendDeposit(id, 0));
    // These request IDs have the form of a delivery's.
    streamIds.forEach(id -> Futures.await(worker.startSignal(id, "a".repeat(32), "Close", "{}")));
    List<String> filters = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    worker.network =
        request -> {
          if (!request.getStoreQuery().hasListDeliveries()) {
            return partition.execute(request);
          }
          filters.add(request.getStoreQuery().getListDeliveries().getReceiver());
          return released.thenCompose(_ -> partition.execute(request));
        };
    WorkerContext context = worker.runtime.getContext();
    try (RetentionExtension retention = new RetentionExtension(context)) {
      retention.onAssignmentChanged(context.getAssignment());
      List<CompletableFuture<Void>> deletions =
          streamIds.stream()
              .map(
                  id ->
                      CompletableFuture.runAsync(
                          () -> deleteWorkflow(retention, id), Thread::startVirtualThread))
              .toList();
      waitUntil(() -> !filters.isEmpty());
      released.complete(null);
      deletions.forEach(Futures::await);
    }

    assertThat(filters).containsExactly("account");
  }

  static void deleteWorkflow(TestWorker target, String streamId) {
    WorkerContext context = target.runtime.getContext();
    try (RetentionExtension retention = new RetentionExtension(context)) {
      retention.onAssignmentChanged(context.getAssignment());
      deleteWorkflow(retention, streamId);
    }
  }

  private static void deleteWorkflow(RetentionExtension retention, String streamId) {
    Request.Builder request = Request.newBuilder().setSlot(Slots.computeSlot(streamId));
    request.getRetentionBuilder().getDeleteWorkflowBuilder().setStreamId(streamId);
    retention.handleRequest(request.build());
  }
}
