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

    assertThatThrownBy(() -> deleteWorkflow(worker)).hasMessageContaining("found a handoff");
    assertThat(partition.readRecords(STREAM)).hasSize(2);

    deleteWorkflow(successor);
    assertFailure(successor.client.getWorkflow(STREAM), ErrorCode.STREAM_DELETED);
  }

  private static void deleteWorkflow(TestWorker target) {
    WorkerContext context = target.runtime.getContext();
    Request.Builder request = Request.newBuilder().setSlot(Slots.computeSlot(STREAM));
    request.getRetentionBuilder().getDeleteWorkflowBuilder().setStreamId(STREAM);
    try (RetentionExtension retention = new RetentionExtension(context)) {
      retention.onAssignmentChanged(context.getAssignment());
      retention.handleRequest(request.build());
    }
  }
}
