package io.pinlog.engine.reset;

import io.pinlog.api.Deliveries;
import io.pinlog.api.TaskKind;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ResetAction;
import io.pinlog.api.v1.ResetTask;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.task.Links;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Adds a reset's decisions about children to its record. A child's link and its start are one task
 * for the operator, and are repeated only together.
 */
final class ResetChildren {
  private final RestoredTasks restoredTasks;
  private final TaskChanges changes;
  private final StreamRecord.Builder record;
  private final boolean isCompleted;

  /** Of the restored links that need an action: their selectors, and their stored IDs. */
  private final Set<String> restoredSelectors = new HashSet<>();

  private final Set<String> endedLinkIds = new HashSet<>();

  ResetChildren(
      RestoredTasks restoredTasks,
      TaskChanges changes,
      StreamRecord.Builder record,
      boolean isCompleted) {
    this.restoredTasks = restoredTasks;
    this.changes = changes;
    this.record = record;
    this.isCompleted = isCompleted;
    for (RestoredTask task : restoredTasks.listTasks()) {
      if (task.kind == TaskKind.CHILD && task.stored == null) {
        restoredSelectors.add(TaskKind.CHILD.getIdPrefix() + Deliveries.formatId(task.decisionId));
        if (task.lastStored != null) {
          endedLinkIds.add(task.lastStored.getTaskId());
        }
      }
    }
  }

  /**
   * Applies the close policy of a child that only a discarded step starts, if the operator asks.
   * {@code discarded} is then its link, or the pending delivery of that policy.
   */
  void closeIfChild(Task discarded) {
    Decision decision = discarded.getDecision();
    if (TaskKind.getKind(discarded).getOnReset() == TaskKind.OnReset.CLOSE_CHILD) {
      String reason =
          "A reset of the parent " + discarded.getStreamId() + " has discarded the child";
      Links.closeChild(discarded, reason, record.getTimeMs()).ifPresent(this::decideClosing);
    } else if (Links.closesChild(decision.getKind(), decision.getPayload())
        && !endedLinkIds.contains(Links.getLinkId(decision.getPayload()))) {
      decideClosing(decision);
    }
  }

  private void decideClosing(Decision closing) {
    String linkId = Links.getLinkId(closing.getPayload());
    ResetTask change =
        ResetTask.newBuilder()
            .setId(restoredSelectors.contains(linkId) ? linkId + ":discarded" : linkId)
            .setName(RestoredTask.getName(TaskKind.CHILD, closing))
            .setCanRun(true)
            .setCanSkip(true)
            .setDescription(
                "a discarded step started the child %s; --run sends it %s, and --skip leaves it running"
                    .formatted(closing.getName(), closing.getKind()))
            .build();
    if (changes.decideTask(change) == ResetAction.RESET_RUN) {
      record.addDecisions(closing);
    }
  }

  /** Returns whether {@code task} is a child's link or start, and so needs no further decision. */
  boolean restoreIfChild(RestoredTask task) {
    boolean isStart = task.decision.getKind() == DecisionKind.START_CHILD;
    if (task.kind == TaskKind.CHILD && task.stored == null) {
      restoreLink(task);
    } else if (isStart && restoredTasks.findLink(task) == null) {
      // A start finds its link by its index, so it cannot be repeated alone.
      restoredTasks
          .describeChange(task)
          .ifPresent(change -> changes.decideTask(change.toBuilder().setCanRun(false).build()));
    }
    return task.kind == TaskKind.CHILD || isStart;
  }

  private void restoreLink(RestoredTask link) {
    RestoredTask start = restoredTasks.findStart(link);
    Optional<ResetTask> startChange =
        start == null ? Optional.empty() : restoredTasks.describeChange(start);
    if (start == null || startChange.isEmpty()) {
      restoreEndedLink(link);
      return;
    }
    ResetTask change =
        link.describeTask("")
            .setDescription("the start " + startChange.get().getDescription())
            .setCanRun(startChange.get().getCanRun())
            .build();
    if (changes.decideTask(change) == ResetAction.RESET_RUN) {
      record.addDecisions(link.decision).addDecisions(start.decision);
    }
  }

  /** The child names its link by its position, so no reset can link it again. */
  private void restoreEndedLink(RestoredTask link) {
    Task stored = link.lastStored;
    Optional<Decision> closing =
        isCompleted && stored != null
            ? Links.closeChild(stored, Links.describeParentClose(stored), record.getTimeMs())
            : Optional.empty();
    String description =
        "the restored state awaits the child %s, whose link ended at position %d; %s"
            .formatted(
                link.decision.getName(),
                link.endPosition,
                closing
                    .map(policy -> "the state has completed, so --run sends it " + policy.getKind())
                    .orElse("it will get no outcome, and a pending close policy is withdrawn"));
    ResetTask change =
        link.describeTask("").setDescription(description).setCanRun(closing.isPresent()).build();
    if (changes.decideTask(change) == ResetAction.RESET_RUN) {
      closing.ifPresent(record::addDecisions);
    }
  }
}
