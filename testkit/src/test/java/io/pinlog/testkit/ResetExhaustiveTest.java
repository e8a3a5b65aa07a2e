package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Digests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.TaskTable;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.RecordKind;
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
import io.pinlog.engine.reset.ResetPlanner;
import io.pinlog.engine.reset.ResetTarget;
import io.pinlog.engine.task.TaskRecords;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Workflow;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Resets every small history to every target. The oracle is the workflow itself: its state lists
 * the tasks that it waits for, and each input that arrived out of order or without a task.
 *
 * <p>{@code -Dpinlog.resetRecordCount=6} enumerates longer histories.
 */
class ResetExhaustiveTest {
  private static final String STREAM = "model/1";
  private static final int RECORD_COUNT = Integer.getInteger("pinlog.resetRecordCount", 5);
  private static final Codecs CODECS = new Codecs();

  sealed interface Event {}

  /** Starts both timers, with one due time. */
  record Open() implements Event {}

  /** Restarts a timer with another event, or with the same event and due time. */
  record Touch() implements Event {}

  /** Cancels a timer, and changes what the later steps decide. */
  record Hold() implements Event {}

  record Bill() implements Event {}

  record Close() implements Event {}

  record Note() implements Event {}

  /** The event of a timer, or both the request and the result of an effect. */
  record Job(String name, long dueTimeMs, int number) implements Event {}

  static final class State {
    boolean held;
    int touchCount;
    List<Job> jobs = new ArrayList<>();
    List<Long> signalTimesMs = new ArrayList<>();

    /** Each is the name of a timer that an input overtook or cancelled late, and a time. */
    List<String> anomalies = new ArrayList<>();
  }

  @Workflow(type = "model", version = 1, startsOn = Open.class)
  static class ModelLogic implements Logic<State, Event> {
    @Override
    public State createInitialState() {
      return new State();
    }

    @Override
    public State applyEvent(State state, Event event, Context context) {
      long timeMs = context.getTime().toEpochMilli();
      if (event instanceof Job job) {
        return finishJob(state, job, context);
      }
      state.signalTimesMs.add(timeMs);
      if (event instanceof Open) {
        startTimer(state, new Job("timer:expiry", 3, 0), context);
        startTimer(state, new Job("timer:poll", 3, 0), context);
      } else if (event instanceof Touch) {
        startTimer(
            state,
            timeMs == 1 || state.held
                ? new Job("timer:expiry", 3, 0)
                : new Job("timer:expiry", timeMs + 2, ++state.touchCount),
            context);
      } else if (event instanceof Hold) {
        state.held = !state.held;
        endTimer(state, "timer:expiry", timeMs);
        context.cancelTimer("expiry");
      } else if (event instanceof Bill) {
        if (!state.held) {
          scheduleEffect(state, new Job("effect:mail", timeMs, 0), context);
        }
        scheduleEffect(state, new Job("effect:pay", timeMs, state.touchCount), context);
      } else if (event instanceof Close) {
        endTimer(state, "timer:expiry", timeMs);
        endTimer(state, "timer:poll", timeMs);
        return context.completeWorkflow(state);
      }
      return state;
    }

    private static State finishJob(State state, Job job, Context context) {
      long timeMs = context.getTime().toEpochMilli();
      if (isTimer(job)) {
        state.jobs.stream()
            .filter(ResetExhaustiveTest::isTimer)
            .sorted(Comparator.comparingLong(Job::dueTimeMs))
            .takeWhile(timer -> !timer.equals(job))
            .forEach(timer -> state.anomalies.add(timer.name() + "@" + timeMs));
      }
      if (!state.jobs.remove(job)) {
        throw new IllegalStateException("Expected the outcome of a pending task, found " + job);
      }
      if (job.name().equals("timer:poll")) {
        startTimer(state, new Job("timer:poll", timeMs + 2, 0), context);
      } else if (job.name().equals("effect:pay") && !state.held) {
        scheduleEffect(state, new Job("effect:mail", timeMs, 1), context);
      } else if (job.name().equals("timer:expiry")) {
        scheduleEffect(state, new Job("effect:pay", timeMs, 0), context);
        if (job.number() > 0) {
          state.jobs.removeIf(ResetExhaustiveTest::isTimer);
          return context.completeWorkflow(state);
        }
      }
      return state;
    }

    private static void startTimer(State state, Job timer, Context context) {
      endTimer(state, timer.name(), context.getTime().toEpochMilli());
      state.jobs.add(timer);
      context.startTimer(getSuffix(timer), Instant.ofEpochMilli(timer.dueTimeMs()), timer);
    }

    private static void endTimer(State state, String name, long timeMs) {
      for (Job timer : List.copyOf(state.jobs)) {
        if (timer.name().equals(name) && state.jobs.remove(timer) && timer.dueTimeMs() <= timeMs) {
          state.anomalies.add(name + "@" + timeMs);
        }
      }
    }

    private static void scheduleEffect(State state, Job effect, Context context) {
      state.jobs.add(effect);
      context.scheduleEffect(getSuffix(effect), effect);
    }

    private static String getSuffix(Job job) {
      return job.name().substring(job.name().indexOf(':') + 1);
    }
  }

  /**
   * One record and its predecessors.
   *
   * @param abandonedJobs those that an operator has cancelled or skipped
   * @param anomalies those of each stored state
   */
  private record History(
      List<StreamRecord> records,
      List<WorkflowInstance> instances,
      Set<Job> abandonedJobs,
      Set<String> anomalies) {
    long getNextTimeMs() {
      return records.isEmpty() ? 0 : getLast(records).getTimeMs() + 1;
    }
  }

  private final Release release = Release.fromClasses(ModelLogic.class);
  private final WorkflowDefinition definition = release.getWorkflow("model", 1);
  private final Map<String, Integer> caseCounts = new TreeMap<>();

  @Test
  void everyResetChangesExactlyTheNamedTasks() {
    try (release) {
      History empty = new History(List.of(), List.of(), Set.of(), Set.of());
      visitHistory(
          appendStep(
              empty, definition.createInstance(STREAM), createSignal(new Open(), /* timeMs= */ 0)));
    }
    System.out.println(caseCounts);
    assertThat(caseCounts)
        .containsKeys("no action", "timer", "effect", "overdue", "late", "across a reset");
  }

  @Test
  void everyResetKeepsOrNamesEachChild() {
    assertThat(new ResetChildModel(RECORD_COUNT + 3).checkAllResets())
        .contains(
            "discarded child",
            "kept close policy",
            "undone migration",
            "undone migration with an action");
  }

  private void visitHistory(History history) {
    caseCounts.merge("histories", 1, Integer::sum);
    List<History> successors = new ArrayList<>();
    Set<StreamRecord> resets = new HashSet<>();
    for (ResetWorkflowRequest request : listRequests(history)) {
      List<StreamRecord> records;
      try {
        records = checkReset(history, request);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError(request + " after " + describeHistory(history), e);
      }
      for (StreamRecord reset : records) {
        // A later reset reads nothing from the summary.
        if (history.records().size() < RECORD_COUNT
            && resets.add(reset.toBuilder().clearReset().build())) {
          successors.add(appendUnexecuted(history, reset));
        }
      }
    }
    if (history.records().size() < RECORD_COUNT) {
      successors.addAll(listSteps(history));
      successors.forEach(this::visitHistory);
    }
  }

  /** A signal may precede an overdue timer, as on a cluster. */
  private List<History> listSteps(History history) {
    WorkflowInstance instance = getLast(history.instances());
    long timeMs = history.getNextTimeMs();
    List<History> successors = new ArrayList<>();
    if (instance.getStatus() == StreamStatus.STREAM_OPEN) {
      for (Event event : List.of(new Touch(), new Hold(), new Bill(), new Close(), new Note())) {
        successors.add(appendStep(history, instance, createSignal(event, timeMs)));
      }
    }
    for (Task task : listTasks(history.records())) {
      if (!TaskTable.isTimer(task)) {
        StreamRecord result =
            TaskRecords.createEffectFinished(task, task.getDecision().getPayload(), timeMs);
        successors.add(appendStep(history, instance, result));
      } else if (!instance.hasEarlierTimer(task)) {
        StreamRecord firing =
            TaskRecords.createTimerFired(task, Math.max(timeMs, task.getDueTimeMs()));
        successors.add(appendStep(history, instance, firing));
      }
      if (task.getDecision().getName().equals("expiry")
          || task.getDecision().getName().equals("pay")) {
        var request = CancelTaskRequest.newBuilder().setTaskId(task.getTaskId()).build();
        var cancellation =
            Inputs.createTaskCancellation(request, timeMs).toBuilder()
                .setPosition(instance.getNextPosition());
        cancellation.setDigest(Digests.computeDigest(instance.getDigest(), cancellation));
        successors.add(appendUnexecuted(history, cancellation.build()));
      }
    }
    return successors;
  }

  private static List<ResetWorkflowRequest> listRequests(History history) {
    List<ResetWorkflowRequest.Builder> requests = new ArrayList<>();
    Set<String> signalTypes = new HashSet<>();
    for (StreamRecord record : history.records()) {
      int position = (int) record.getPosition();
      if (history.instances().get(position).getStatus() == StreamStatus.STREAM_OPEN) {
        requests.add(ResetWorkflowRequest.newBuilder().setToPosition(position));
      }
    }
    for (int position = history.records().size() - 1; ; position--) {
      StreamRecord record = history.records().get(position);
      if (record.hasPin()) {
        break;
      }
      var request = ResetWorkflowRequest.newBuilder();
      if (record.getKind() == RecordKind.SIGNAL) {
        request.setUndoSignal(record.getPayload().getType());
        requests.add(
            signalTypes.add(request.getUndoSignal())
                ? request
                : request.setSinceTimeMs(record.getTimeMs()));
      } else if (Tasks.deriveStatus(StreamStatus.STREAM_OPEN, record) != StreamStatus.STREAM_OPEN) {
        requests.add(request.setUndoClose(true));
      }
    }
    return requests.stream()
        .map(request -> request.setStreamId(STREAM))
        .flatMap(request -> Stream.of(request.build(), request.setExact(true).build()))
        .toList();
  }

  /** Returns the records of the reset that skips every task, and of the one that runs them. */
  private List<StreamRecord> checkReset(History history, ResetWorkflowRequest request) {
    StreamRecord dryRun = planReset(history, request.toBuilder().setDryRun(true).build());
    List<ResetTask> named = dryRun.getReset().getTasksList();
    countCases(history, dryRun);
    StreamRecord skipping = dryRun;
    StreamRecord running = dryRun;
    if (!named.isEmpty()) {
      assertThat(isRefused(history, request)).as("Refusal without an action").isTrue();
      skipping = planReset(history, addActions(request, named, /* prefersRun= */ false));
      running = planReset(history, addActions(request, named, /* prefersRun= */ true));
    }
    assertThat(List.of(skipping.getPayload(), running.getPayload()))
        .containsOnly(dryRun.getPayload());
    State state = decodeState(dryRun);
    List<Task> storedTasks = listTasks(history.records());
    List<Task> keptTasks = listTasks(append(history.records(), skipping));
    List<Job> keptJobs = listJobs(keptTasks);
    List<Job> runJobs = listJobs(listTasks(append(history.records(), running)));

    // Nothing is created or re-armed without --run. An effect keeps its ID, and so its key.
    assertThat(keptJobs).isSubsetOf(listJobs(storedTasks));
    assertThat(keptTasks).allMatch(task -> TaskTable.isTimer(task) || storedTasks.contains(task));
    // Nothing that the state waits for is dropped without --skip, and nothing else is pending.
    assertThat(runJobs).doesNotHaveDuplicates().isSubsetOf(state.jobs);
    if (Tasks.deriveStatus(StreamStatus.STREAM_OPEN, running) == StreamStatus.STREAM_OPEN) {
      assertThat(state.jobs)
          .allMatch(job -> runJobs.contains(job) || history.abandonedJobs().contains(job));
    }
    // Each action decides one task, and no pending effect needs one.
    List<Job> changedJobs = runJobs.stream().filter(job -> !keptJobs.contains(job)).toList();
    assertThat(changedJobs.stream().map(Job::name))
        .containsExactlyInAnyOrderElementsOf(
            named.stream()
                .filter(task -> task.getCanRun() && task.getCanSkip())
                .map(ResetTask::getName)
                .toList());
    assertThat(changedJobs).noneMatch(job -> !isTimer(job) && listJobs(storedTasks).contains(job));
    // No timer loses its turn unless it is named.
    for (String anomaly : state.anomalies) {
      String name = anomaly.substring(0, anomaly.indexOf('@'));
      assertThat(
              history.anomalies().contains(anomaly)
                  || history.abandonedJobs().stream().anyMatch(job -> job.name().equals(name))
                  || named.stream().anyMatch(task -> task.getName().equals(name)))
          .as("An action for %s", anomaly)
          .isTrue();
    }
    checkLaterSignals(history, request, dryRun, state);
    return named.isEmpty() ? List.of(dryRun) : List.of(skipping, running);
  }

  private static void checkLaterSignals(
      History history, ResetWorkflowRequest request, StreamRecord reset, State state) {
    int targetPosition = (int) reset.getReset().getTargetPosition();
    if (request.hasUndoSignal() && !request.getExact()) {
      List<Long> expectedTimesMs =
          history.records().stream()
              .skip(targetPosition + 1L)
              .filter(record -> record.getKind() == RecordKind.SIGNAL)
              .filter(record -> !record.getPayload().getType().equals(request.getUndoSignal()))
              .filter(
                  record ->
                      !reset.getReset().getRejectedPositionsList().contains(record.getPosition()))
              .map(StreamRecord::getTimeMs)
              .toList();
      assertThat(state.signalTimesMs).containsAll(expectedTimesMs);
    }
    if (targetPosition == history.records().size() - 1
        || (request.getUndoSignal().equals("Note") && !request.getExact())) {
      assertThat(reset.getReset().getTasksList()).as("Actions for a harmless reset").isEmpty();
    }
  }

  private void countCases(History history, StreamRecord reset) {
    List<String> cases = new ArrayList<>(List.of("resets"));
    for (ResetTask task : reset.getReset().getTasksList()) {
      String id = task.getId();
      cases.add(
          task.getCanRun() && task.getCanSkip()
              ? id.substring(0, id.indexOf(':'))
              : id.substring(id.lastIndexOf(':') + 1));
    }
    if (cases.size() == 1) {
      cases.add("no action");
    }
    if (history.records().stream()
        .skip(reset.getReset().getTargetPosition() + 1)
        .anyMatch(StreamRecord::hasReset)) {
      cases.add("across a reset");
    }
    cases.forEach(name -> caseCounts.merge(name, 1, Integer::sum));
  }

  /** Gives each task the preferred action, or else the only one that it permits. */
  static ResetWorkflowRequest addActions(
      ResetWorkflowRequest request, List<ResetTask> tasks, boolean prefersRun) {
    ResetWorkflowRequest.Builder decided = request.toBuilder();
    for (ResetTask task : tasks) {
      if (prefersRun ? task.getCanRun() : !task.getCanSkip()) {
        decided.addRun(task.getId());
      } else {
        decided.addSkip(task.getId());
      }
    }
    return decided.build();
  }

  private static boolean isRefused(History history, ResetWorkflowRequest request) {
    try {
      planReset(history, request);
      return false;
    } catch (PinlogException e) {
      return e.getFailure().getReason().equals("UNDECIDED_TASKS");
    }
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
    StreamRecord record = planner.createRecord(null, history.getNextTimeMs());
    if (target.pinPosition() > 0) {
      assertThat(planFromSegment(history, request, (int) target.pinPosition())).isEqualTo(record);
    }
    return record;
  }

  /** A takeover repeats a reset without the records before the segment of its target. */
  private static StreamRecord planFromSegment(
      History history, ResetWorkflowRequest request, int pinPosition) {
    List<StreamRecord> records = history.records().subList(pinPosition, history.records().size());
    ResetTarget target = ResetTarget.findTarget(request, records.iterator());
    ResetPlanner planner =
        new ResetPlanner(
            request,
            target,
            history.instances().get((int) target.position()),
            WorkflowInstance::reapplyInput);
    planner.skipRecords(
        TaskTable.listCreatedTasks(
            request.getStreamId(), history.records().subList(0, pinPosition)));
    records.forEach(planner::addRecord);
    return planner.createRecord(null, history.getNextTimeMs());
  }

  private static History appendStep(
      History history, WorkflowInstance instance, StreamRecord input) {
    StepResult.Accepted step = instance.executeInput(input).requireAccepted();
    return appendRecord(history, step.record(), step.instance());
  }

  /** The replay verifies the digest. */
  private History appendUnexecuted(History history, StreamRecord record) {
    return appendRecord(
        history,
        record,
        getLast(history.instances()).replayRecords(List.of(record), pin -> definition));
  }

  private static History appendRecord(
      History history, StreamRecord record, WorkflowInstance instance) {
    List<StreamRecord> records = append(history.records(), record);
    State state = decodeJson(instance.encodeState().getData(), State.class);
    Set<Job> abandonedJobs = new HashSet<>(history.abandonedJobs());
    if (record.getKind() == RecordKind.RESET || record.getKind() == RecordKind.TASK_CANCELLED) {
      List<Job> pendingJobs = listJobs(listTasks(records));
      state.jobs.stream().filter(job -> !pendingJobs.contains(job)).forEach(abandonedJobs::add);
    }
    Set<String> anomalies = new HashSet<>(history.anomalies());
    anomalies.addAll(state.anomalies);
    return new History(records, append(history.instances(), instance), abandonedJobs, anomalies);
  }

  private static StreamRecord createSignal(Event event, long timeMs) {
    return Inputs.createSignal("signal-" + timeMs, CODECS.encodeEvent(event), timeMs);
  }

  private static List<Task> listTasks(List<StreamRecord> records) {
    return TaskTable.listCreatedTasks(STREAM, records);
  }

  private static List<Job> listJobs(List<Task> tasks) {
    return tasks.stream()
        .map(task -> decodeJson(task.getDecision().getPayload().getData(), Job.class))
        .toList();
  }

  private static State decodeState(StreamRecord reset) {
    return decodeJson(reset.getPayload().getData(), State.class);
  }

  private static <T> T decodeJson(ByteString json, Class<T> type) {
    return type.cast(
        Objects.requireNonNull(CODECS.getStateCodec(CODECS.resolveType(type)).decodeJson(json)));
  }

  private static boolean isTimer(Job job) {
    return job.name().startsWith("timer:");
  }

  private static <T> T getLast(List<T> list) {
    return list.get(list.size() - 1);
  }

  private static <T> List<T> append(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }

  private static List<String> describeHistory(History history) {
    return history.records().stream()
        .map(
            record ->
                "%s %s%s at %d"
                    .formatted(
                        record.getKind(),
                        record.getPayload().getType() + record.getTaskId(),
                        record.hasReset() ? record.getReset() : "",
                        record.getTimeMs()))
        .toList();
  }
}
