package io.pinlog.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.retention.RetentionExtension;
import org.junit.jupiter.api.Test;

/** Only a workflow's current owner may delete it. */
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

  static void deleteWorkflow(TestWorker target, String streamId) {
    WorkerContext context = target.runtime.getContext();
    Request.Builder request = Request.newBuilder().setSlot(Slots.computeSlot(streamId));
    request.getRetentionBuilder().getDeleteWorkflowBuilder().setStreamId(streamId);
    try (RetentionExtension retention = new RetentionExtension(context)) {
      retention.onAssignmentChanged(context.getAssignment());
      retention.handleRequest(request.build());
    }
  }
}
