package io.pinlog.engine;

import io.pinlog.api.PinlogException;
import io.pinlog.api.TaskTable;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The pending timers of a restored state that were due before a reapplied firing. They fire after
 * the reset, which is equivalent to due order only if they commute with that firing and with every
 * later input. Both orders are executed, and their results are discarded. Not thread-safe.
 */
final class OvertakenTimers {
  /** Each overtaken timer costs two steps for each later record. */
  private static final int MAX_TIMER_COUNT = 100;

  private record Firing(String taskId, long position) {}

  /** The result of consecutive steps. */
  private final class Steps {
    final List<Decision> decisions = new ArrayList<>();

    /** The timers that the steps end or start. */
    final Set<String> timerIds = new HashSet<>();

    final Set<String> receiverIds = new HashSet<>();
    final Set<String> effectNames = new HashSet<>();
    WorkflowInstance instance;
    boolean refused;
    boolean completed;

    Steps(WorkflowInstance instance) {
      this.instance = instance;
    }

    Steps applyInput(StreamRecord input) {
      if (!(executor.reapplyInput(instance, input) instanceof StepResult.Accepted accepted)) {
        refused = true;
        return this;
      }
      instance = accepted.instance();
      if (input.getTaskId().startsWith(Tasks.TIMER_ID_PREFIX)) {
        timerIds.add(input.getTaskId());
      }
      for (Decision decision : accepted.record().getDecisionsList()) {
        decisions.add(decision);
        switch (decision.getKind()) {
          case START_TIMER, CANCEL_TIMER ->
              timerIds.add(Tasks.TIMER_ID_PREFIX + decision.getName());
          case SEND_SIGNAL -> receiverIds.add(decision.getName());
          case SCHEDULE_EFFECT -> effectNames.add(decision.getName());
          case COMPLETE_WORKFLOW -> completed = true;
          default -> {}
        }
      }
      return this;
    }

    /** Uses the time of {@code input}. Each step needs its own position, which seeds its IDs. */
    Steps fireTimers(List<Task> timers, StreamRecord input) {
      long position = input.getPosition();
      for (Task timer : timers) {
        position++;
        if (!timerIds.contains(timer.getTaskId())) {
          applyInput(
              Inputs.createTimerFired(timer, input.getTimeMs()).toBuilder()
                  .setPosition(position)
                  .build());
        }
      }
      return this;
    }

    /** A reapplied step emits no event. */
    List<Decision> listReappliedDecisions() {
      return decisions.stream()
          .filter(decision -> decision.getKind() != DecisionKind.EMIT_EVENT)
          .toList();
    }
  }

  private final TaskTable tasks;
  private final ResetPlanner.InputExecutor executor;

  /** The first firing that has overtaken each timer, in the timers' due order. */
  private final Map<Task, Firing> firingsByTimer = new LinkedHashMap<>();

  private long lastFiredDueTimeMs;

  OvertakenTimers(TaskTable tasks, ResetPlanner.InputExecutor executor) {
    this.tasks = tasks;
    this.executor = executor;
  }

  /** Like {@link #checkInput}, for the firing of a timer that follows {@code earlierTimers}. */
  void checkFiring(
      WorkflowInstance instance, StreamRecord firing, long dueTimeMs, List<Task> earlierTimers) {
    lastFiredDueTimeMs = Math.max(lastFiredDueTimeMs, dueTimeMs);
    for (Task timer : earlierTimers) {
      firingsByTimer.putIfAbsent(timer, new Firing(firing.getTaskId(), firing.getPosition()));
    }
    requireCommutation(instance, firing, earlierTimers);
  }

  /** Throws {@code CONFLICT} unless {@code instance} may apply {@code input} before the timers. */
  void checkInput(WorkflowInstance instance, StreamRecord input) {
    firingsByTimer.keySet().removeIf(timer -> !timer.equals(tasks.findTask(timer.getTaskId())));
    requireCommutation(instance, input, List.copyOf(firingsByTimer.keySet()));
  }

  private void requireCommutation(
      WorkflowInstance instance, StreamRecord input, List<Task> timers) {
    if (timers.size() > MAX_TIMER_COUNT) {
      throw createConflict(
          instance,
          timers.get(0),
          "%d such timers, above the limit of %d".formatted(timers.size(), MAX_TIMER_COUNT));
    } else if (!timers.isEmpty() && !isCommutative(instance, input, timers)) {
      throw createConflict(
          instance,
          timers.get(0),
          "that the result depends on its order with %s from position %d"
              .formatted(input.getPayload().getType(), input.getPosition()));
    }
  }

  private boolean isCommutative(WorkflowInstance instance, StreamRecord input, List<Task> timers) {
    Steps earlyTimers = new Steps(instance).fireTimers(timers, input);
    Steps lateInput = new Steps(earlyTimers.instance).applyInput(input);
    Steps earlyInput = new Steps(instance).applyInput(input);
    Steps lateTimers = new Steps(earlyInput.instance).fireTimers(timers, input);
    return !(earlyTimers.refused
            || lateTimers.refused
            || earlyTimers.completed
            || earlyInput.completed)
        && earlyInput.refused == lateInput.refused
        && earlyTimers.decisions.equals(lateTimers.decisions)
        && earlyTimers.decisions.stream().noneMatch(this::startsOvertakenTimer)
        && earlyInput.listReappliedDecisions().equals(lateInput.listReappliedDecisions())
        && Collections.disjoint(earlyTimers.timerIds, earlyInput.timerIds)
        && Collections.disjoint(earlyTimers.receiverIds, earlyInput.receiverIds)
        && Collections.disjoint(earlyTimers.effectNames, earlyInput.effectNames)
        && executor
            .encodeState(lateInput.instance)
            .equals(executor.encodeState(lateTimers.instance));
  }

  /** The step of such a timer would also be out of order, and is not compared. */
  private boolean startsOvertakenTimer(Decision decision) {
    return decision.getKind() == DecisionKind.START_TIMER
        && decision.getDueTimeMs() < lastFiredDueTimeMs;
  }

  private PinlogException createConflict(WorkflowInstance instance, Task timer, String cause) {
    Firing firing = Objects.requireNonNull(firingsByTimer.get(timer));
    return new PinlogException(
        ErrorCode.CONFLICT,
        "Stream %s: expected the restored state's %s to fire before %s, which fired at position %d, and found %s. Use --exact, which applies no later record, or send a signal that corrects the state"
            .formatted(
                instance.getStreamId(),
                timer.getTaskId(),
                firing.taskId(),
                firing.position(),
                cause));
  }
}
