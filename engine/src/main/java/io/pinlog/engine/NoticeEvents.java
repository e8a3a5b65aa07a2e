package io.pinlog.engine;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.v1.PendingTask;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.task.Links;
import io.pinlog.engine.task.TaskSet;
import io.pinlog.sdk.CancellationHandler;
import io.pinlog.sdk.ChildHandler;
import org.jspecify.annotations.Nullable;

/**
 * Turns a child's outcome or a cancellation request into an event of the logic. The record stores
 * the event, so replay, upcasters and projectors need no rule of their own for it.
 */
final class NoticeEvents {
  private NoticeEvents() {}

  /**
   * Returns the input to execute and store in place of {@code input}, which has a notice.
   *
   * @param receiver null if the workflow is closed
   */
  static StreamRecord resolveInput(
      StreamRecord input, @Nullable WorkflowDefinition receiver, TaskSet tasks)
      throws ReflectiveOperationException {
    StreamRecord.Builder resolved = input.toBuilder().clearNotice();
    Object logic = receiver == null ? null : receiver.createLogic();
    Object event = null;
    if (input.getKind() == RecordKind.CANCEL_REQUESTED) {
      event = createCancellationEvent(input, logic);
    } else {
      PendingTask link = tasks.findTask(Links.getLinkId(input.getNotice()));
      // The outcome of a refused start already has its task.
      if (link != null && input.getTaskId().isEmpty()) {
        resolved.setTaskId(link.getTaskId());
      }
      if (link != null && logic instanceof ChildHandler<?> handler) {
        event = handler.createChildEvent(Links.parseOutcome(link.getName(), input.getNotice()));
      }
    }
    if (event != null) {
      resolved.setPayload(requireNonNull(receiver).getCodecs().encodeEvent(event));
    }
    return resolved.build();
  }

  private static Object createCancellationEvent(StreamRecord input, @Nullable Object logic) {
    if (!(logic instanceof CancellationHandler<?> handler)) {
      throw StepContext.createRejection(
          "NO_CANCELLATION_HANDLER",
          "expected a logic version that implements CancellationHandler, found one without it; `pinlog workflow cancel` closes a workflow without its logic");
    }
    return requireNonNull(
        handler.createCancellationEvent(Links.getReason(input.getNotice())),
        "createCancellationEvent returned null");
  }
}
