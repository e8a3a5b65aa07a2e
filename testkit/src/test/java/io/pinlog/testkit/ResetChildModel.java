package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Deliveries;
import io.pinlog.api.Failures;
import io.pinlog.api.TaskTable;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ResetAction;
import io.pinlog.api.v1.ResetTask;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.Release;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.engine.reset.ResetPlanner;
import io.pinlog.engine.reset.ResetTarget;
import io.pinlog.engine.task.Links;
import io.pinlog.engine.task.TaskRecords;
import io.pinlog.sdk.ChildHandler;
import io.pinlog.sdk.ChildOutcome;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Migration;
import io.pinlog.sdk.ParentClosePolicy;
import io.pinlog.sdk.Schema;
import io.pinlog.sdk.Workflow;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The histories of a parent for {@link ResetExhaustiveTest}: starts, their outcomes, close
 * policies, a migration and earlier resets. The oracle is the parent's state, which lists the
 * children that it awaits.
 */
final class ResetChildModel {
  private static final String STREAM = "parent/1";
  private static final Codecs CODECS = new Codecs();

  sealed interface Event {}

  record Note() implements Event {}

  /** Changes the child that a later {@link Spawn} starts. */
  record Rename() implements Event {}

  record Spawn() implements Event {}

  record Close() implements Event {}

  record Joined(String childId) implements Event {}

  record Begin() {}

  /** Has the name and the data of {@link Begin}, and so the same link. */
  @Schema(name = "Begin", version = 2)
  record SecondBegin() {}

  static final class State {
    String prefix = "child/a";
    List<String> awaitedIds = new ArrayList<>();
  }

  @Workflow(type = "parent", version = 1, startsOn = Note.class)
  static class FirstLogic implements Logic<State, Event>, ChildHandler<Event> {
    @Override
    public State createInitialState() {
      return new State();
    }

    @Override
    public Event createChildEvent(ChildOutcome outcome) {
      return new Joined(outcome.childId());
    }

    @Override
    public State applyEvent(State state, Event event, Context context) {
      return applyToState(state, event, context, new Begin());
    }
  }

  /** Has no {@link ChildHandler}, and starts its children with another schema version. */
  @Workflow(type = "parent", version = 2, startsOn = Note.class)
  static class SecondLogic implements Logic<State, Event> {
    @Migration(from = 1)
    static State migrateState(State state) {
      return state;
    }

    @Override
    public State applyEvent(State state, Event event, Context context) {
      return applyToState(state, event, context, new SecondBegin());
    }
  }

  private static State applyToState(State state, Event event, Context context, Object start) {
    if (event instanceof Rename) {
      state.prefix = "child/b";
    } else if (event instanceof Spawn) {
      String childId = state.prefix + context.getTime().toEpochMilli();
      state.awaitedIds.add(childId);
      context.startChild(childId, start, ParentClosePolicy.TERMINATE);
    } else if (event instanceof Joined joined) {
      state.awaitedIds.remove(joined.childId());
    } else if (event instanceof Close) {
      return context.completeWorkflow(state);
    }
    return state;
  }

  /**
   * One record and its predecessors.
   *
   * @param startedIds the children that have applied their start
   * @param endedIds those that have finished or been terminated, or whose start was refused
   * @param abandonedIds those that an earlier reset has skipped
   */
  private record History(
      List<StreamRecord> records,
      List<WorkflowInstance> instances,
      Set<String> startedIds,
      Set<String> endedIds,
      Set<String> abandonedIds) {
    WorkflowInstance getInstance() {
      return instances.get(instances.size() - 1);
    }

    List<Task> listTasks() {
      return TaskTable.listCreatedTasks(STREAM, records);
    }
  }

  private final Release firstRelease = Release.fromClasses(FirstLogic.class);
  private final Release secondRelease = Release.fromClasses(SecondLogic.class);
  private final Set<String> cases = new TreeSet<>();
  private final int recordCount;
  private long resetCount;

  ResetChildModel(int recordCount) {
    this.recordCount = recordCount;
  }

  /** Checks each reset of each history, and returns the names of the cases that occurred. */
  Set<String> checkAllResets() {
    try (firstRelease;
        secondRelease) {
      WorkflowInstance empty = getDefinition(1).createInstance(STREAM);
      visitHistory(
          appendStep(
              new History(List.of(), List.of(), Set.of(), Set.of(), Set.of()),
              empty.executeInput(createSignal(new Note(), /* timeMs= */ 0))));
    }
    System.out.println(resetCount + " resets of parents: " + cases);
    return cases;
  }

  private WorkflowDefinition getDefinition(int version) {
    return (version == 1 ? firstRelease : secondRelease).getWorkflow("parent", version);
  }

  private void visitHistory(History history) {
    List<History> successors = new ArrayList<>();
    Set<StreamRecord> resets = new HashSet<>();
    for (ResetWorkflowRequest request : listRequests(history)) {
      for (boolean prefersRun : List.of(false, true)) {
        try {
          History next = checkReset(history, request, prefersRun);
          StreamRecord reset = next.records().get(history.records().size());
          // One earlier reset of a workflow with children covers the repeated decisions.
          if (!history.listTasks().isEmpty()
              && history.records().stream().noneMatch(StreamRecord::hasReset)
              && resets.add(reset.toBuilder().clearReset().build())) {
            successors.add(next);
          }
          if (reset.getReset().getTasksCount() == 0) {
            break;
          }
        } catch (AssertionError | RuntimeException e) {
          throw new AssertionError(
              "%s with prefersRun=%s after %s"
                  .formatted(request, prefersRun, describeHistory(history)),
              e);
        }
      }
    }
    if (history.records().size() < recordCount) {
      successors.addAll(listSteps(history));
      successors.forEach(this::visitHistory);
    }
  }

  private List<History> listSteps(History history) {
    WorkflowInstance instance = history.getInstance();
    long timeMs = history.records().size();
    List<StreamRecord> inputs = new ArrayList<>();
    List<History> successors = new ArrayList<>();
    if (instance.getStatus() == StreamStatus.STREAM_OPEN) {
      for (Event event : List.of(new Rename(), new Spawn(), new Close())) {
        // Each signal occurs once, and a close without a child has no task to lose.
        String type = event.getClass().getSimpleName();
        if (history.records().stream().noneMatch(old -> old.getPayload().getType().equals(type))
            && !(event instanceof Close && history.listTasks().isEmpty())) {
          inputs.add(createSignal(event, timeMs));
        }
      }
      if (!history.listTasks().isEmpty()) {
        inputs.add(Inputs.createCancellation("cancel", "", timeMs));
      } else if (instance.getPin().getLogicVersion() == 1) {
        successors.add(appendStep(history, instance.migrateTo(getDefinition(2), "m", timeMs)));
      }
    }
    for (Task task : history.listTasks()) {
      if (task.getDecision().getKind() == DecisionKind.AWAIT_CHILD) {
        if (instance.isTaskRunnable(task)) {
          inputs.add(createLinkClosed(task, timeMs));
        }
        if (isRunning(history, task.getDecision().getName())) {
          inputs.add(createChildFinished(task, timeMs));
        }
      } else if (!instance.hasEarlierSignal(task)) {
        inputs.add(TaskRecords.createSignalSent(task, null, timeMs));
        if (task.getDecision().getKind() == DecisionKind.START_CHILD) {
          inputs.add(
              TaskRecords.createSignalSent(
                  task, Failures.createFailure(ErrorCode.REJECTED, "refused"), timeMs));
        }
      }
    }
    inputs.forEach(input -> successors.add(appendStep(history, instance.executeInput(input))));
    return successors;
  }

  private static List<ResetWorkflowRequest> listRequests(History history) {
    List<ResetWorkflowRequest.Builder> requests = new ArrayList<>();
    List<StreamRecord> records = history.records();
    for (int position = 0; position < records.size(); position++) {
      if (history.instances().get(position).getStatus() == StreamStatus.STREAM_OPEN) {
        requests.add(ResetWorkflowRequest.newBuilder().setToPosition(position));
      }
    }
    boolean isCancelled = history.getInstance().getStatus() == StreamStatus.STREAM_CANCELLED;
    for (int position = records.size() - 1; position > 0; position--) {
      StreamRecord record = records.get(position);
      if (record.getKind() == RecordKind.SIGNAL && !isCancelled) {
        requests.add(
            ResetWorkflowRequest.newBuilder().setUndoSignal(record.getPayload().getType()));
      } else if (record.getKind() == RecordKind.CANCELLED) {
        requests.add(ResetWorkflowRequest.newBuilder().setUndoClose(true));
      } else if (record.getKind() == RecordKind.MIGRATED && !isCancelled) {
        requests.add(ResetWorkflowRequest.newBuilder().setUndoMigration(true));
      }
      if (record.hasPin()) {
        break;
      }
    }
    return requests.stream()
        .map(request -> request.setStreamId(STREAM))
        .flatMap(request -> Stream.of(request.build(), request.setExact(true).build()))
        .toList();
  }

  /** Returns the history with the reset. */
  private History checkReset(History history, ResetWorkflowRequest request, boolean prefersRun) {
    resetCount++;
    StreamRecord dryRun = planReset(history, request.toBuilder().setDryRun(true).build());
    List<ResetTask> named = dryRun.getReset().getTasksList();
    StreamRecord reset =
        named.isEmpty()
            ? dryRun
            : planReset(history, ResetExhaustiveTest.addActions(request, named, prefersRun));
    WorkflowInstance instance =
        history
            .getInstance()
            .replayRecords(List.of(reset), pin -> getDefinition(pin.getLogicVersion()));
    History next = appendRecord(history, reset, instance);
    List<Task> tasks = next.listTasks();
    boolean isOpen = instance.getStatus() == StreamStatus.STREAM_OPEN;
    Set<String> linkedIds = listReceivers(tasks, DecisionKind.AWAIT_CHILD);
    Set<String> startingIds = listReceivers(tasks, DecisionKind.START_CHILD);
    Set<String> closingIds = listReceivers(tasks, DecisionKind.TERMINATE_CHILD);
    List<String> awaitedIds =
        JsonValueCodec.parseJson(reset.getPayload().getData())
            .getField("awaitedIds")
            .asList()
            .stream()
            .map(JsonValue::asString)
            .toList();

    assertThat(named.stream().map(ResetTask::getId)).as("Selectors").doesNotHaveDuplicates();
    // A link has a child that runs or will start, and the state awaits it.
    assertThat(linkedIds)
        .isSubsetOf(awaitedIds)
        .allMatch(id -> startingIds.contains(id) || isRunning(history, id), "has a child");
    // No start, and no close policy, is sent without --run.
    if (!prefersRun) {
      assertThat(history.listTasks()).as("Tasks without --run").containsAll(tasks);
    }
    for (String childId : awaitedIds) {
      boolean isServed =
          linkedIds.contains(childId)
              || (isOpen
                  // The second version only records an outcome.
                  ? reset.getPin().getLogicVersion() == 2 && history.endedIds().contains(childId)
                  : closingIds.contains(childId) || history.endedIds().contains(childId));
      assertThat(isServed || isSkipped(reset, childId) || history.abandonedIds().contains(childId))
          .as("An outcome, a close policy or --skip for the awaited %s", childId)
          .isTrue();
    }
    // A running child that the state lacks is terminated, unless the operator says otherwise.
    for (String childId : history.startedIds()) {
      if (isRunning(history, childId) && !awaitedIds.contains(childId)) {
        assertThat(
                closingIds.contains(childId)
                    || isSkipped(reset, childId)
                    || history.abandonedIds().contains(childId))
            .as("A close policy or --skip for the discarded %s", childId)
            .isTrue();
        cases.add("discarded child");
      }
    }
    if (history.getInstance().getStatus() == StreamStatus.STREAM_COMPLETED
        && !isOpen
        && named.isEmpty()
        && !closingIds.isEmpty()) {
      cases.add("kept close policy");
    }
    if (request.getUndoMigration() && !awaitedIds.isEmpty()) {
      cases.add(named.isEmpty() ? "undone migration" : "undone migration with an action");
    }
    if (reset.getReset().getTargetPosition() == history.records().size() - 1) {
      assertThat(named).as("Actions for a harmless reset").isEmpty();
    }
    return next;
  }

  private static boolean isSkipped(StreamRecord reset, String childId) {
    return reset.getReset().getTasksList().stream()
        .anyMatch(
            task ->
                task.getAction() == ResetAction.RESET_SKIP
                    && task.getDescription().contains(childId));
  }

  private static boolean isRunning(History history, String childId) {
    return history.startedIds().contains(childId) && !history.endedIds().contains(childId);
  }

  private static Set<String> listReceivers(List<Task> tasks, DecisionKind kind) {
    return tasks.stream()
        .map(Task::getDecision)
        .filter(decision -> decision.getKind() == kind)
        .map(Decision::getName)
        .collect(Collectors.toSet());
  }

  private static StreamRecord planReset(History history, ResetWorkflowRequest request) {
    ResetTarget target = ResetTarget.findTarget(request, history.records().iterator());
    ResetPlanner planner =
        new ResetPlanner(
            request,
            target,
            history.instances().get((int) target.position()),
            WorkflowInstance::reapplyInput);
    history.records().forEach(planner::addRecord);
    return planner.createRecord(null, history.records().size());
  }

  private static History appendStep(History history, StepResult result) {
    StepResult.Accepted step = result.requireAccepted();
    return appendRecord(history, step.record(), step.instance());
  }

  private static History appendRecord(
      History history, StreamRecord record, WorkflowInstance instance) {
    Set<String> startedIds = new HashSet<>(history.startedIds());
    Set<String> endedIds = new HashSet<>(history.endedIds());
    Set<String> abandonedIds = new HashSet<>(history.abandonedIds());
    for (Task task : history.listTasks()) {
      String childId = task.getDecision().getName();
      if (task.getTaskId().equals(record.getTaskId())
          && record.getKind() != RecordKind.LINK_CLOSED) {
        if (Deliveries.isDelivered(record)
            && task.getDecision().getKind() == DecisionKind.START_CHILD) {
          startedIds.add(childId);
          endedIds.remove(childId);
        } else {
          endedIds.add(childId);
        }
      }
    }
    for (int position = 0; position <= record.getPosition(); position++) {
      Stream.of("child/a" + position, "child/b" + position)
          .filter(childId -> isSkipped(record, childId))
          .forEach(abandonedIds::add);
    }
    List<StreamRecord> records = new ArrayList<>(history.records());
    records.add(record);
    List<WorkflowInstance> instances = new ArrayList<>(history.instances());
    instances.add(instance);
    return new History(records, instances, startedIds, endedIds, abandonedIds);
  }

  private static StreamRecord createSignal(Event event, long timeMs) {
    return Inputs.createSignal("signal-" + timeMs, CODECS.encodeEvent(event), timeMs);
  }

  private static StreamRecord createLinkClosed(Task link, long timeMs) {
    return createOutcome(RecordKind.LINK_CLOSED, link, timeMs)
        .addDecisions(Links.closeChild(link, "closed", timeMs).orElseThrow())
        .build();
  }

  private static StreamRecord createChildFinished(Task link, long timeMs) {
    Map<String, JsonValue> fields =
        Map.of("link", JsonValue.of(link.getTaskId()), "status", JsonValue.of("COMPLETED"));
    return createOutcome(RecordKind.CHILD_FINISHED, link, timeMs)
        .setNotice(JsonValueCodec.createPayload("ChildOutcome", fields))
        .build();
  }

  private static StreamRecord.Builder createOutcome(RecordKind kind, Task link, long timeMs) {
    return StreamRecord.newBuilder()
        .setKind(kind)
        .setRequestId(Tasks.createRequestId(link))
        .setTaskId(link.getTaskId())
        .setTimeMs(timeMs);
  }

  private static List<String> describeHistory(History history) {
    return history.records().stream()
        .map(
            record ->
                "%s %s%s%s"
                    .formatted(
                        record.getKind(),
                        record.getPayload().getType(),
                        record.getTaskId(),
                        record.hasReset() ? record.getReset() : ""))
        .toList();
  }
}
