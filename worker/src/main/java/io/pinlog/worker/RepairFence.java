package io.pinlog.worker;

import io.pinlog.api.Edits;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.WorkflowRequest;
import io.pinlog.client.StoreClient;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a delayed {@code unpark} from ending a later parking, and a delayed {@code retry-task} from
 * ending a later backoff. Neither has a request ID, so both are {@link Edits}. Does not block.
 */
record RepairFence(StoreClient store) {
  /** The revision is the time of the parking. */
  CompletableFuture<Void> checkUnpark(WorkflowRequest request) {
    return store
        .loadHead(request.getUnpark().getStreamId())
        .thenAccept(
            stream -> {
              if (stream.getHead().hasParking()) {
                checkRevision(request, stream.getHead().getParking().getTimeMs());
              }
            });
  }

  /** The revision is the number of failed attempts. */
  CompletableFuture<Void> checkRetry(WorkflowRequest request) {
    RetryTaskRequest retry = request.getRetryTask();
    return store
        .listTasks(retry.getStreamId(), retry.getTaskId(), 1)
        .thenAccept(
            page -> {
              for (Task task : page.getTasksList()) {
                if (task.getTaskId().equals(retry.getTaskId())) {
                  checkRevision(request, task.getAttempts().getFailedCount());
                }
              }
            });
  }

  private static void checkRevision(WorkflowRequest request, long revision) {
    Edits.checkRevision(request.hasEditRevision(), request.getEditRevision(), revision);
  }
}
