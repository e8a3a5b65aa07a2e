package io.pinlog.engine.reset;

import io.pinlog.api.TaskKind;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ResetAction;
import io.pinlog.api.v1.ResetTask;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.task.Links;
import java.util.Optional;

/**
 * Adds a reset's decisions about children to its record. A child's link and its start are one task
 * for the operator, and are repeated only together.
 */
record ResetChildren(
    RestoredTasks restoredTasks, TaskChanges changes, StreamRecord.Builder record) {
  /**
   * Applies the close policy of a child that only a discarded step starts, if the operator asks.
   */
  void closeIfChild(Task discarded) {
    if (TaskKind.getKind(discarded).getOnReset() != TaskKind.OnReset.CLOSE_CHILD) {
      return;
    }
    String reason = "A reset of the parent " + discarded.getStreamId() + " has discarded the child";
    Optional<Decision> closing = Links.closeChild(discarded, reason, record.getTimeMs());
    if (closing.isEmpty()) {
      return;
    }
    ResetTask change =
        ResetTask.newBuilder()
            .setId(discarded.getTaskId())
            .setName(RestoredTask.getName(TaskKind.CHILD, discarded.getDecision()))
            .setCanRun(true)
            .setCanSkip(true)
            .setDescription(
                "a discarded step started the child %s; --run sends it %s, and --skip leaves it running"
                    .formatted(discarded.getDecision().getName(), closing.get().getKind()))
            .build();
    if (changes.decideTask(change) == ResetAction.RESET_RUN) {
      record.addDecisions(closing.get());
    }
  }

  /** Returns whether {@code task} is a child's link or start, and so needs no further decision. */
  boolean restoreIfChild(RestoredTask task) {
    if (task.kind == TaskKind.CHILD && task.stored == null) {
      restoreLink(task);
    }
    return task.kind == TaskKind.CHILD || task.decision.getKind() == DecisionKind.START_CHILD;
  }

  private void restoreLink(RestoredTask link) {
    RestoredTask start = restoredTasks.findNextTask(link);
    Optional<ResetTask> startChange =
        start == null ? Optional.empty() : restoredTasks.describeChange(start);
    String description =
        startChange
            .map(change -> "the start " + change.getDescription())
            .orElse(
                "the restored state awaits the child %s, whose link ended at position %d; it will get no outcome"
                    .formatted(link.decision.getName(), link.endPosition));
    ResetTask change =
        link.describeTask("")
            .setDescription(description)
            .setCanRun(startChange.filter(ResetTask::getCanRun).isPresent())
            .build();
    if (changes.decideTask(change) == ResetAction.RESET_RUN && start != null) {
      record.addDecisions(link.decision).addDecisions(start.decision);
    }
  }
}
