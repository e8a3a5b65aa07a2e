package io.pinlog.engine.reset;

import io.pinlog.api.PinlogException;
import io.pinlog.api.ResetActions;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ResetAction;
import io.pinlog.api.v1.ResetSummary;
import io.pinlog.api.v1.ResetTask;
import io.pinlog.api.v1.ResetWorkflowRequest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tasks that one reset would create, re-arm or drop, and the operator's action for each. */
final class TaskChanges {
  private static final int MAX_DESCRIBED_COUNT = 3;

  private final ResetWorkflowRequest request;
  private final ResetActions actions;
  private final Set<String> unmatchedSelectors;
  private final List<ResetTask> undecidedTasks = new ArrayList<>();
  private final List<ResetTask> decidedTasks = new ArrayList<>();

  TaskChanges(ResetWorkflowRequest request) {
    this.request = request;
    actions = new ResetActions(request);
    unmatchedSelectors = new LinkedHashSet<>(ResetActions.listSelectors(request));
  }

  /** Returns the action for {@code task}. One that it does not permit leaves it undecided. */
  ResetAction decideTask(ResetTask task) {
    unmatchedSelectors.remove(task.getId());
    unmatchedSelectors.remove(task.getName());
    ResetAction action = actions.findAction(task);
    if ((action == ResetAction.RESET_RUN && task.getCanRun())
        || (action == ResetAction.RESET_SKIP && task.getCanSkip())) {
      decidedTasks.add(task.toBuilder().setAction(action).build());
      return action;
    }
    undecidedTasks.add(task);
    return ResetAction.RESET_UNDECIDED;
  }

  /** Throws {@code CONFLICT} for a selector without a task, or a task without an action. */
  void checkComplete() {
    if (!unmatchedSelectors.isEmpty() && !request.getIgnoreUnmatched()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: expected --run and --skip to name tasks that the reset creates, re-arms or drops, found %s. Remove it, and list those tasks with --dry-run"
              .formatted(request.getStreamId(), unmatchedSelectors.iterator().next()));
    }
    if (undecidedTasks.isEmpty() || request.getDryRun()) {
      return;
    }
    String descriptions =
        undecidedTasks.stream()
            .limit(MAX_DESCRIBED_COUNT)
            .map(
                task ->
                    "Pass %s: %s."
                        .formatted(
                            ResetActions.formatFlags(task, request.getIgnoreUnmatched()),
                            task.getDescription()))
            .collect(Collectors.joining(" "));
    throw new PinlogException(
        Failure.newBuilder()
            .setCode(ErrorCode.CONFLICT)
            .setReason(ResetActions.UNDECIDED_REASON)
            .setMessage(
                "Stream %s: expected an action for each task that the reset creates, re-arms or drops, found %d without one. %s%s"
                    .formatted(
                        request.getStreamId(),
                        undecidedTasks.size(),
                        descriptions,
                        undecidedTasks.size() > MAX_DESCRIBED_COUNT
                            ? " --dry-run lists the others"
                            : ""))
            .build());
  }

  void addToSummary(ResetSummary.Builder summary) {
    Stream.concat(undecidedTasks.stream(), decidedTasks.stream())
        .limit(ResetPlanner.MAX_LISTED_COUNT)
        .forEach(summary::addTasks);
    summary.setOmittedTaskCount(
        (long) undecidedTasks.size() + decidedTasks.size() - summary.getTasksCount());
  }
}
