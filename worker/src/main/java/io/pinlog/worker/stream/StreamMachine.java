package io.pinlog.worker.stream;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.worker.logic.CallAbandonedError;
import io.pinlog.worker.logic.LogicRunner;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.ownership.OwnedPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one stream's operations, a batch at a time. Operations that arrive meanwhile form the next
 * batch. Those of one batch are concurrent, so grouping them by kind is linearizable.
 *
 * <pre>
 * SCHEDULED  the partition's handoff, if any, has ended and the executor is free    LOADING
 *            the batch has an operation other than a step or a read                 BLOCKING
 * LOADING    the head and states are cached, or their read has completed            EXECUTING
 * EXECUTING  the steps have run, and their append is sent                           APPENDING
 *            the batch has only reads, and its load has confirmed the head          ENDED
 *            it has only reads of a cached head, whose check is sent                CHECKING
 *            a replay, a download, parking or a refusal's confirmation must wait    BLOCKING
 *            the application must wait for its share of CPU time                    BLOCKING
 * APPENDING  the append is a new commit, which confirms the head for the queries    ENDED
 *            any other outcome: the uncommitted state is discarded                  BLOCKING
 * CHECKING   a read barrier has confirmed the head                                  ENDED
 *            the head is outdated                                                   BLOCKING
 * BLOCKING   a thread of its own has completed the remaining operations             ENDED
 * any        the watchdog abandons a call of user code                              BLOCKING
 *            an exception fails the remaining operations                            ENDED
 * ENDED      more operations are queued                                             SCHEDULED
 * </pre>
 *
 * <p>Only {@code BLOCKING} has a thread of its own. One thread at a time runs a transition.
 */
final class StreamMachine implements HandoffWaiters.Waiter, Runnable {
  private enum State {
    SCHEDULED,
    LOADING,
    EXECUTING,
    APPENDING,
    CHECKING,
    BLOCKING,
    ENDED
  }

  private final StreamScheduler scheduler;
  private final StreamServices services;
  private final String streamId;
  private final int slot;

  // The next batch. Written under this object's lock.
  private List<Operation> queuedOperations = new ArrayList<>(1);
  private volatile OwnedPartition queuedPartition;
  // This many of the first operations were queued for a partition that has been revoked.
  private int revokedCount;

  // The current batch.
  private State state = State.ENDED;
  private List<Operation> operations = List.of();
  private OwnedPartition partition;
  private @Nullable LogicRunner runner;
  private @Nullable StreamSession session;
  private @Nullable StepBatch steps;
  private @Nullable CompletableFuture<?> headCheck;
  private long appendStartNanos;
  private BatchWindows.@Nullable Entry windowEntry;

  StreamMachine(StreamScheduler scheduler, String streamId, int slot, OwnedPartition partition) {
    this.scheduler = scheduler;
    this.services = scheduler.services;
    this.streamId = streamId;
    this.slot = slot;
    this.queuedPartition = partition;
    this.partition = partition;
  }

  synchronized StreamMachine addOperation(OwnedPartition current, Operation operation) {
    queuedOperations.add(operation);
    if (!current.equals(queuedPartition) && !current.isRevoked()) {
      queuedPartition = current;
      revokedCount = queuedOperations.size() - 1;
    }
    return this;
  }

  synchronized boolean hasQueuedOperations() {
    return !queuedOperations.isEmpty();
  }

  void scheduleBatch() {
    state = State.SCHEDULED;
    OwnedPartition current = queuedPartition;
    try {
      if (current.isHandoffPending()) {
        scheduler.handoffWaiters.addWaiter(current, this);
      } else {
        enterWindow(current);
      }
    } catch (OutOfMemoryError e) {
      failQueuedOperations(e);
    }
  }

  /** A partition's only application needs no window. */
  private void enterWindow(OwnedPartition current) {
    OwnedApplication application =
        current.getApplications().size() > 1
            ? current.findApplication(StreamIds.getType(streamId))
            : null;
    if (application == null) {
      services.watchdog().getStepExecutor().execute(this);
    } else {
      BatchWindows.Entry entry =
          scheduler
              .windows
              .getWindow(application.deployment().getApplication(), current.getEnvironment())
              .createEntry(this);
      windowEntry = entry;
      try {
        entry.startBatch();
      } catch (OutOfMemoryError e) {
        windowEntry = null;
        throw e;
      }
    }
  }

  private void leaveWindow() {
    BatchWindows.Entry entry = windowEntry;
    windowEntry = null;
    if (entry != null && session != null) {
      entry.endBatch(
          session.runner.getCallNanos(),
          session.writer.getAppendCost(),
          session.stream.estimateWeight());
    } else if (entry != null) {
      entry.endBatch(0, 0, 0);
    }
  }

  @Override
  public void onHandoffEnded(@Nullable PinlogException failure) {
    if (failure == null) {
      scheduleBatch();
    } else {
      failQueuedOperations(failure);
    }
  }

  /** Leaves the current state, whose event has occurred. */
  @Override
  public void run() {
    try {
      switch (state) {
        case SCHEDULED -> startLoading();
        case LOADING -> executeBatch(requireNonNull(session), requireNonNull(steps));
        case APPENDING -> {
          services
              .throttle()
              .recordAppend(appendStartNanos, partition.getEnvironment().getNanoTime());
          answerBatch(requireNonNull(session), requireNonNull(steps));
        }
        case CHECKING -> {
          requireNonNull(session)
              .finishHeadCheck(!requireNonNull(headCheck).isCompletedExceptionally());
          answerBatch(requireNonNull(session), requireNonNull(steps));
        }
        case BLOCKING -> runRemainingOperations();
        case EXECUTING, ENDED ->
            throw new IllegalStateException(
                "Stream " + streamId + " has no event in state " + state);
      }
    } catch (CallAbandonedError e) {
      // Another thread has taken over the batch.
      services.watchdog().recordAbandonedCallReturn(streamId);
    } catch (RuntimeException | Error e) {
      failBatch(e);
    }
  }

  private void startLoading() {
    takeOperations();
    partition.checkNotRevoked();
    String streamType = StreamIds.getType(streamId);
    OwnedApplication application = partition.findApplication(streamType);
    List<Operation.Step> pending = listPending(Operation.Step.class);
    boolean hasOnlySteps = pending.size() == operations.size();
    if (application == null || (!hasOnlySteps && hasBlockingAction())) {
      startBlocking();
      return;
    }
    StreamSession opened = openSession(streamType, application);
    StepBatch batch = new StepBatch(opened, pending);
    steps = batch;
    state = State.LOADING;
    List<Operation.Query> queries = hasOnlySteps ? List.of() : listPending(Operation.Query.class);
    opened.queries = queries.isEmpty() ? null : new GuardedQueries(queries);
    // An append confirms the head on which its steps ran. Reads alone need a read barrier.
    CompletableFuture<?> reads =
        !pending.isEmpty()
            ? batch.combineWithLookup(opened.startPrefetch())
            : opened.canCheckHead() ? null : opened.startConfirmation();
    if (reads == null) {
      executeBatch(opened, batch);
    } else {
      resumeAfter(reads);
    }
  }

  private void executeBatch(StreamSession opened, StepBatch batch) {
    state = State.EXECUTING;
    if (opened.isImporting()) {
      // Refusals are no samples of its cost, so they would share the initial window for good.
      leaveWindow();
    }
    if (!opened.prepareSteps(batch.hasPendingTask()) || opened.runner.isThrottled()) {
      startBlocking();
      return;
    }
    if (!batch.isFinished()) {
      batch.advanceRound();
    } else if (!opened.isHeadConfirmed()) {
      headCheck = opened.startHeadCheck();
      state = State.CHECKING;
      resumeAfter(headCheck);
      return;
    }
    CompletableFuture<?> append = opened.writer.findPendingAppend();
    if (append == null) {
      answerBatch(opened, batch);
    } else {
      state = State.APPENDING;
      appendStartNanos = partition.getEnvironment().getNanoTime();
      resumeAfter(append);
    }
  }

  private void answerBatch(StreamSession opened, StepBatch batch) {
    if (!batch.canFinishWithoutBlocking()) {
      startBlocking();
      return;
    }
    batch.finishSteps();
    if (opened.isHeadConfirmed()) {
      finishBatch(opened);
    } else {
      startBlocking();
    }
  }

  private void resumeAfter(CompletableFuture<?> event) {
    var _ =
        event.whenComplete(
            (_, _) -> {
              try {
                services.watchdog().getStepExecutor().executeFirst(this);
              } catch (OutOfMemoryError e) {
                failBatch(e);
              }
            });
  }

  private void startBlocking() {
    state = State.BLOCKING;
    Thread.startVirtualThread(this);
  }

  /** The abandoned thread keeps its session, and changes nothing else when its call returns. */
  private void restartBatch() {
    services.watchdog().recordAbandonment(streamId);
    if (session != null) {
      scheduler.cache.discardPackedCopy(session.stream);
    }
    session = null;
    steps = null;
    try {
      startBlocking();
    } catch (OutOfMemoryError e) {
      failBatch(e);
    }
  }

  private void runRemainingOperations() {
    String streamType = StreamIds.getType(streamId);
    StreamSession opened =
        session != null ? session : openSession(streamType, partition.awaitApplication(streamType));
    // Steps run first, because their append confirms the head for the other operations.
    try {
      (steps != null ? steps : new StepBatch(opened, listPending(Operation.Step.class)))
          .finishSteps();
    } catch (PinlogException e) {
      failOperations(listPending(Operation.Step.class), e);
    }
    finishBatch(opened);
  }

  private boolean hasBlockingAction() {
    for (Operation operation : operations) {
      if (operation instanceof Operation.Action<?> action && !action.isRead()) {
        return true;
      }
    }
    return false;
  }

  private void finishBatch(StreamSession opened) {
    opened.queries = null;
    for (Operation.Action<?> action : listPending(Operation.Action.class)) {
      try {
        action.runBody(opened);
      } catch (PinlogException e) {
        action.result().completeExceptionally(e);
      }
    }
    List<Operation.Query> queries = listPending(Operation.Query.class);
    try {
      if (!queries.isEmpty()) {
        GetWorkflowResponse response = opened.runOperation(() -> StreamActions.getWorkflow(opened));
        queries.forEach(query -> query.result().complete(response));
      }
    } catch (PinlogException e) {
      failOperations(queries, e);
    }
    scheduler.cache.retainStream(opened.stream, partition.getEnvironment().getNanoTime());
    endBatch();
  }

  private StreamSession openSession(String streamType, OwnedApplication application) {
    if (runner == null) {
      runner =
          new LogicRunner(
              services.watchdog(),
              services.watchdog().getCpuShare(application.deployment().getApplication()),
              _ -> restartBatch());
    }
    session =
        new StreamSession(
            services,
            partition,
            scheduler.cache.getOrCreateStream(streamId),
            slot,
            streamType,
            application,
            runner);
    return session;
  }

  private void takeOperations() {
    int staleCount;
    synchronized (this) {
      List<Operation> next = new ArrayList<>(0);
      operations = queuedOperations;
      queuedOperations = next;
      partition = queuedPartition;
      staleCount = revokedCount;
      revokedCount = 0;
    }
    if (staleCount > 0) {
      // Their clients have retried them, and another owner may have rejected such a retry.
      failOperations(
          operations.subList(0, staleCount),
          new PinlogException(
              ErrorCode.NOT_LEADER,
              "Stream %s: its partition was reassigned while the request was queued"
                  .formatted(streamId)));
    }
  }

  private <T extends Operation> List<T> listPending(Class<T> kind) {
    List<T> pending = new ArrayList<>(0);
    for (Operation operation : operations) {
      if (kind.isInstance(operation) && !operation.result().isDone()) {
        pending.add(kind.cast(operation));
      }
    }
    return pending;
  }

  private void failQueuedOperations(Throwable error) {
    takeOperations();
    failBatch(error);
  }

  private void failBatch(Throwable error) {
    try {
      if (session != null) {
        scheduler.cache.discardPackedCopy(session.stream);
        session.writer.abandonAppend();
      }
      failOperations(operations, error);
    } finally {
      endBatch();
    }
  }

  private void failOperations(List<? extends Operation> failed, Throwable error) {
    PinlogException failure =
        error instanceof OutOfMemoryError
            ? new PinlogException(
                ErrorCode.UNAVAILABLE, "Stream " + streamId + ": the worker is out of memory")
            : PinlogException.from(error);
    failed.forEach(operation -> operation.result().completeExceptionally(failure));
  }

  private void endBatch() {
    if (state != State.ENDED) {
      leaveWindow();
      state = State.ENDED;
      operations = List.of();
      runner = null;
      session = null;
      steps = null;
      headCheck = null;
      if (scheduler.retainMachine(streamId)) {
        scheduleBatch();
      }
    }
  }
}
