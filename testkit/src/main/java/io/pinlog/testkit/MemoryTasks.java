package io.pinlog.testkit;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.TaskKind;
import io.pinlog.api.TaskTable;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.HandlerResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.PendingTask;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskAttempts;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.StateChanges;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.task.AttemptResult;
import io.pinlog.engine.task.EffectDefinition;
import io.pinlog.engine.task.Links;
import io.pinlog.engine.task.TaskHost;
import io.pinlog.engine.task.TaskMachine;
import io.pinlog.engine.task.TaskRecords;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Connects {@link TaskMachine} to the streams of a {@link WorkflowTester}, and holds what a cluster
 * would store about their tasks. Its clock is virtual. Not thread-safe.
 */
final class MemoryTasks {
  /** Stops workflows that keep scheduling tasks without letting time pass. */
  private static final int MAX_TASKS_PER_INSTANT = 100_000;

  private static final ByteString FINGERPRINT = ByteString.copyFromUtf8("tester");

  /** The tester's streams and releases. */
  interface Streams {
    WorkflowInstance getInstance(String streamId);

    List<StreamRecord> getHistory(String streamId);

    StepResult.Accepted executeInput(String streamId, StreamRecord input);

    void commitStep(StepResult.Accepted step);

    Optional<EffectDefinition> findEffect(Task task);
  }

  private final Streams streams;
  private final TaskQueue queue = new TaskQueue();
  private final Map<Task, TaskAttempts> attemptsByTask = new HashMap<>();

  /** The stored form of each effect that a remote handler has had, in the order of its changes. */
  private final Map<Task, Task> remoteTasks = new LinkedHashMap<>();

  private final Map<String, Function<Payload, @Nullable Payload>> stubs = new HashMap<>();
  private final Map<String, String> secrets = new HashMap<>();

  /** Each {@link #advanceTime} retries these once, because a backoff would cost real time. */
  private final Set<Task> pendingSignals = new LinkedHashSet<>();

  private final Map<DeliveryId, Failure> refusals = new HashMap<>();
  private final Map<String, List<Task>> linksByStream = new HashMap<>();

  /** By stream, the attempt that parked it and those that became due since. */
  private final Map<String, List<TaskQueue.Entry>> parkedEntries = new LinkedHashMap<>();

  private long timeMs;

  MemoryTasks(Streams streams, Instant startTime) {
    this.streams = streams;
    timeMs = startTime.toEpochMilli();
  }

  long getTimeMs() {
    return timeMs;
  }

  void setSecret(String name, String value) {
    secrets.put(name, value);
  }

  /** Resumes the streams that the effect has parked. */
  void stubEffect(String name, Function<Payload, @Nullable Payload> stub) {
    stubs.put(name, stub);
    offerQueuedEffects();
    for (List<TaskQueue.Entry> entries : List.copyOf(parkedEntries.values())) {
      Task cause = entries.get(0).task();
      if (TaskKind.getKind(cause) == TaskKind.EFFECT
          && cause.getDecision().getName().equals(name)) {
        unparkStream(cause.getStreamId());
      }
    }
  }

  /** Must get each committed record. It unparks the stream. */
  void addRecord(String streamId, StreamRecord record) {
    unparkStream(streamId);
    queue.addTasks(streamId, record);
    List<Task> links = linksByStream.computeIfAbsent(streamId, unused -> new ArrayList<>());
    for (Task task : TaskTable.listCreatedTasks(streamId, List.of(record))) {
      if (TaskKind.getKind(task).getOnClose() == TaskKind.OnClose.START) {
        links.add(task);
      }
    }
    if (Tasks.deriveStatus(StreamStatus.STREAM_OPEN, record) != StreamStatus.STREAM_OPEN) {
      links.removeIf(link -> !isPending(link));
      links.forEach(link -> queue.scheduleTask(link, timeMs));
    }
    if (record.getKind() == RecordKind.CANCEL_REQUESTED) {
      queue.advanceTasks(
          task ->
              task.getStreamId().equals(streamId)
                  && TaskKind.getKind(task) == TaskKind.EFFECT
                  && !getStoredTask(task).getRemote().hasLease()
                  && isCancellationRequested(task),
          timeMs);
      offerQueuedEffects();
    }
  }

  /** Lets each queued effect find out whether it still waits for a poll. */
  void offerQueuedEffects() {
    listRemoteTasks().stream()
        .filter(task -> Tasks.isQueued(getStoredTask(task)))
        .forEach(task -> queue.scheduleTask(task, timeMs));
  }

  /** Returns the pending effects that a remote handler has had, as their records created them. */
  List<Task> listRemoteTasks() {
    remoteTasks.keySet().removeIf(task -> !isPending(task));
    return List.copyOf(remoteTasks.keySet());
  }

  Task getStoredTask(Task task) {
    Task stored = remoteTasks.getOrDefault(task, task);
    return attemptsByTask.containsKey(task)
        ? stored.toBuilder().setAttempts(getAttempts(task)).build()
        : stored;
  }

  /** Stores a successor from {@link Leases}. A kept result is due at once. */
  void replaceTask(Task task, Task next) {
    remoteTasks.remove(task);
    remoteTasks.put(task, next.toBuilder().clearAttempts().build());
    if (next.hasAttempts()) {
      attemptsByTask.put(task, next.getAttempts());
    }
    queue.removeTask(task);
    if (!Tasks.isQueued(next)) {
      queue.scheduleTask(task, Tasks.hasKeptResult(next) ? timeMs : next.getDueTimeMs());
    }
  }

  /** Applies the kept result of a remote effect, unless its stream is parked. */
  void applyResult(Task task) {
    queue.removeTask(task);
    runOrPark(new TaskQueue.Entry(task, timeMs, /* sequence= */ 0));
  }

  boolean isParked(String streamId) {
    return parkedEntries.containsKey(streamId);
  }

  void unparkAllStreams() {
    List.copyOf(parkedEntries.keySet()).forEach(this::unparkStream);
  }

  private void unparkStream(String streamId) {
    for (TaskQueue.Entry entry : parkedEntries.getOrDefault(streamId, List.of())) {
      queue.scheduleTask(entry.task(), entry.dueTimeMs());
    }
    parkedEntries.remove(streamId);
  }

  /** Executes a signal without committing it. A parked stream refuses it. */
  StepResult.Accepted executeSignal(String streamId, StreamRecord input) {
    if (parkedEntries.containsKey(streamId) && !Tasks.isAllowedWhileParked(input.getKind())) {
      throw new PinlogException(
          ErrorCode.STREAM_PARKED,
          "Stream " + streamId + " is parked, because the step of a task failed");
    }
    return streams.executeInput(streamId, input);
  }

  void advanceTime(long durationMs) {
    long endMs = Math.addExact(timeMs, durationMs);
    pendingSignals.removeIf(task -> !isPending(task));
    pendingSignals.forEach(task -> queue.scheduleTask(task, timeMs));
    int taskCount = 0;
    for (TaskQueue.Entry next = queue.pollDue(endMs); next != null; next = queue.pollDue(endMs)) {
      taskCount = next.dueTimeMs() > timeMs ? 1 : taskCount + 1;
      if (taskCount > MAX_TASKS_PER_INSTANT) {
        throw new IllegalStateException(
            "More than %s tasks are due at %s; the last is %s of %s"
                .formatted(
                    MAX_TASKS_PER_INSTANT,
                    Instant.ofEpochMilli(timeMs),
                    next.task().getTaskId(),
                    next.task().getStreamId()));
      }
      timeMs = Math.max(timeMs, next.dueTimeMs());
      runOrPark(next);
    }
    timeMs = endMs;
  }

  List<Delivery> listPendingDeliveries() {
    return pendingSignals.stream()
        .filter(task -> isPending(task) && !refusals.containsKey(getDeliveryId(task)))
        .map(
            task ->
                attemptsByTask.containsKey(task)
                    ? task.toBuilder().setAttempts(getAttempts(task)).build()
                    : task)
        .map(Deliveries::fromTask)
        .toList();
  }

  void failDelivery(DeliveryId id, String reason) {
    Task task =
        pendingSignals.stream()
            .filter(signal -> isPending(signal) && getDeliveryId(signal).equals(id))
            .filter(signal -> !refusals.containsKey(id))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "Stream %s has no pending delivery %s"
                            .formatted(id.getSenderId(), Deliveries.formatId(id))));
    if (task.getDecision().getKind() == DecisionKind.NOTIFY_PARENT) {
      throw Deliveries.createOutcomeRequiredException(id.getSenderId());
    }
    refusals.put(id, Deliveries.createOperatorRefusal(reason));
    runOrPark(new TaskQueue.Entry(task, timeMs, /* sequence= */ 0));
  }

  Failure getRefusal(DeliveryId id) {
    return Objects.requireNonNull(refusals.get(id));
  }

  boolean hasKeptResult(Task task) {
    return Tasks.hasKeptResult(getAttempts(task));
  }

  void discardKeptResults(String streamId) {
    attemptsByTask.replaceAll(
        (task, attempts) ->
            task.getStreamId().equals(streamId) && Tasks.hasKeptResult(attempts)
                ? TaskMachine.discardResult(attempts.getFailedCount(), timeMs)
                : attempts);
  }

  private void runOrPark(TaskQueue.Entry entry) {
    String streamId = entry.task().getStreamId();
    List<TaskQueue.Entry> parked = parkedEntries.get(streamId);
    if (parked != null) {
      parked.add(entry);
      return;
    }
    try {
      runAttempt(entry.task());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted in a task of " + streamId, e);
    } catch (AssertionError e) {
      // A stub's assertion belongs to the test, and has no counterpart on a cluster.
      throw e;
    } catch (RuntimeException | Error e) {
      parkedEntries.put(streamId, new ArrayList<>(List.of(entry)));
      throw e;
    }
  }

  private void runAttempt(Task task) throws InterruptedException {
    AttemptResult result =
        TaskMachine.runAttempt(
            remoteTasks.containsKey(task) ? getStoredTask(task) : task,
            getAttempts(task).getFailedCount() + 1,
            new Attempt(task));
    if (!isPending(task)) {
      attemptsByTask.remove(task);
      pendingSignals.remove(task);
    } else if (TaskKind.getKind(task).getOrder() == TaskKind.Order.PER_RECEIVER) {
      pendingSignals.add(task);
    } else if (result instanceof AttemptResult.Failed failed) {
      queue.scheduleTask(task, Tasks.computeNextAttemptTimeMs(failed.attempts()));
    }
  }

  private boolean isPending(Task task) {
    return streams.getInstance(task.getStreamId()).isTaskPending(task);
  }

  boolean isCancellationRequested(Task task) {
    return task.getPosition() < streams.getInstance(task.getStreamId()).getCancellationPosition();
  }

  private TaskAttempts getAttempts(Task task) {
    return attemptsByTask.getOrDefault(task, TaskAttempts.getDefaultInstance());
  }

  private static DeliveryId getDeliveryId(Task signal) {
    return Deliveries.fromTask(signal).getId();
  }

  /** The host of one attempt, and its effect's handler or stub. */
  private final class Attempt implements TaskHost, TaskHost.Handler {
    private final Task task;
    private @Nullable Throwable stubFailure;

    Attempt(Task task) {
      this.task = task;
    }

    @Override
    public long getTimeMs() {
      return timeMs;
    }

    /** The queue has the order of a stream's timers. */
    @Override
    public boolean fireTimer() {
      boolean isPending = isPending(task);
      if (isPending) {
        appendOutcome(firingTimeMs -> TaskRecords.createTimerFired(task, firingTimeMs));
      }
      return isPending;
    }

    /** A signal that an operator has refused need not wait for its predecessors. */
    @Override
    public boolean prepareTask() {
      WorkflowInstance instance = streams.getInstance(task.getStreamId());
      return instance.isTaskRunnable(task)
          && (!instance.hasEarlierSignal(task) || refusals.containsKey(getDeliveryId(task)));
    }

    @Override
    public List<String> listTerminatedLinks() {
      List<StreamRecord> history = streams.getHistory(task.getStreamId());
      return streams
          .getInstance(task.getStreamId())
          .getTasks()
          .listLaterTerminations(task.getTaskId())
          .stream()
          .map(
              termination ->
                  Links.getTerminatedLinkId(
                      termination, history.get((int) termination.getPosition())))
          .toList();
    }

    @Override
    public boolean isCancellationRequested() {
      return MemoryTasks.this.isCancellationRequested(task);
    }

    @Override
    public void reportResult(ResultReporter reporter) {
      WorkflowInstance child = streams.getInstance(task.getStreamId());
      ByteString state;
      try {
        state = child.getStateJson();
      } catch (PinlogException e) {
        // A cluster would retry, and list the child as failing.
        throw new IllegalStateException("Expected a query result for the parent: " + e, e);
      }
      appendOutcome(recordTimeMs -> reporter.createInput(child.getStatus(), state, recordTimeMs));
    }

    @Override
    public TaskAttempts loadAttempts() {
      return getAttempts(task);
    }

    @Override
    public void storeAttempts(TaskAttempts attempts) {
      attemptsByTask.put(task, attempts);
      remoteTasks.remove(task);
    }

    @Override
    public void replaceTask(Task next) {
      MemoryTasks.this.replaceTask(task, next);
    }

    /** A stub replaces the remote service too. */
    @Override
    public boolean isRemote() {
      return !stubs.containsKey(task.getDecision().getName()) && getDefinition().isRemote();
    }

    @Override
    public boolean isWorkflowClosed() {
      return streams.getInstance(task.getStreamId()).getStatus() != StreamStatus.STREAM_OPEN;
    }

    @Override
    public Handler findHandler() {
      return this;
    }

    /** A stub needs its handler's class only once it has thrown. */
    @Override
    public EffectDefinition getDefinition() {
      String name = task.getDecision().getName();
      return streams
          .findEffect(task)
          .orElseThrow(
              () ->
                  new IllegalStateException(
                      stubFailure == null
                          ? "Stream %s: expected a handler or stub for effect %s that reads %s, found none"
                              .formatted(
                                  task.getStreamId(),
                                  name,
                                  task.getDecision().getPayload().getType())
                          : "The stub of effect %s has thrown: expected its handler class in the tester, for the retry policy and the failure event, found none"
                              .formatted(name),
                      stubFailure));
    }

    @Override
    public ByteString getFingerprint() {
      return FINGERPRINT;
    }

    @Override
    public Optional<HandlerResponse> runEffect(int attempt) {
      Function<Payload, @Nullable Payload> stub = stubs.get(task.getDecision().getName());
      HandlerResponse.Builder response = HandlerResponse.newBuilder();
      if (stub == null) {
        return Optional.of(
            getDefinition()
                .runEffect(
                    task,
                    attempt,
                    name -> Optional.ofNullable(secrets.get(name)),
                    UnaryOperator.identity()));
      }
      try {
        Optional.ofNullable(stub.apply(task.getDecision().getPayload()))
            .ifPresent(response::setEvent);
      } catch (AssertionError e) {
        throw e;
      } catch (RuntimeException | Error e) {
        stubFailure = e;
        response.setThrown(EffectDefinition.describeError(e, UnaryOperator.identity()));
      }
      return Optional.of(response.build());
    }

    @Override
    public Optional<Payload> createFailureEvent(String message) {
      return Optional.ofNullable(getDefinition().createFailureEvent(task, message));
    }

    /** A final refusal stays, even if the sender's step then fails. */
    @Override
    public Optional<Failure> sendSignal(SignalRequest signal) {
      Failure refusal = refusals.get(signal.getDeliveryId());
      if (refusal != null) {
        return Optional.of(refusal);
      }
      StepResult.Accepted step;
      try {
        step = executeSignal(signal.getStreamId(), createInput(signal));
      } catch (PinlogException e) {
        if (signal.getDecisionKind() == DecisionKind.NOTIFY_PARENT
            && e.getCode() != ErrorCode.STREAM_PARKED) {
          // A cluster would park the parent.
          throw e;
        }
        Failure failure = Links.resolveFailure(signal, e.getFailure(), getFirstRecord(signal));
        if (Deliveries.isFinalRefusal(failure)) {
          refusals.put(signal.getDeliveryId(), failure);
        }
        return Optional.of(failure);
      }
      streams.commitStep(step);
      return Optional.empty();
    }

    @Override
    public void refuseSignalsAfterStart(Failure refusal) {
      if (!streams.getHistory(task.getDecision().getName()).isEmpty()) {
        return;
      }
      String senderId = task.getStreamId();
      for (PendingTask signal :
          streams.getInstance(senderId).getTasks().listSignalsAfterStart(task.getTaskId())) {
        refusals.putIfAbsent(
            Deliveries.parseId(
                senderId, signal.getTaskId().substring(Tasks.SIGNAL_ID_PREFIX.length())),
            refusal);
      }
    }

    private StreamRecord getFirstRecord(SignalRequest signal) {
      List<StreamRecord> history = streams.getHistory(signal.getStreamId());
      return history.isEmpty() ? StreamRecord.getDefaultInstance() : history.get(0);
    }

    private StreamRecord createInput(SignalRequest signal) {
      if (Links.closesChild(signal)) {
        Links.checkParent(signal, getFirstRecord(signal));
      }
      SignalRequest.Builder delivery = signal.toBuilder();
      if (signal.getDecisionKind() == DecisionKind.START_CHILD) {
        List<StreamRecord> parent = streams.getHistory(task.getStreamId());
        delivery.setChildDepth(
            Links.computeChildDepths(parent.get(0), parent.get((int) task.getPosition()))
                .applyAsInt(signal.getDeliveryId().getDecisionIndex()));
        WorkflowInstance sender = streams.getInstance(task.getStreamId());
        String linkId = Links.getStartedLinkId(signal.getDeliveryId());
        if (sender.getStatus() != StreamStatus.STREAM_OPEN
            && (sender.getTasks().findTask(linkId) != null
                || listTerminatedLinks().contains(linkId))) {
          delivery.addTerminatedLinks(linkId);
        }
        Links.checkDepth(delivery.build());
      }
      StreamRecord input = Inputs.createSignal(delivery.build(), timeMs);
      return input.getKind() == RecordKind.CANCELLED
          ? input.toBuilder()
              .setPreviousState(
                  StateChanges.encodePreviousState(streams.getInstance(signal.getStreamId())))
              .build()
          : input;
    }

    /** No reset of the tester is interrupted. */
    @Override
    public boolean confirmRefusal() {
      return true;
    }

    @Override
    public long getHandoffAgeMs() {
      return Long.MAX_VALUE;
    }

    @Override
    public void appendOutcome(LongFunction<StreamRecord> inputFactory) {
      streams.commitStep(streams.executeInput(task.getStreamId(), inputFactory.apply(timeMs)));
    }

    @Override
    public void appendResult(
        LongFunction<StreamRecord> inputFactory,
        Function<Failure, TaskAttempts> keptResultFactory) {
      try {
        appendOutcome(inputFactory);
      } catch (PinlogException e) {
        storeAttempts(keptResultFactory.apply(e.getFailure()));
        throw e;
      }
    }

    /** Each exception parks the stream, and reaches the test. */
    @Override
    public void parkStream(PinlogException cause) {
      throw cause;
    }
  }
}
