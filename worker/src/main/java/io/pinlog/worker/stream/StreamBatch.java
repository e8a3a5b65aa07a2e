package io.pinlog.worker.stream;

import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.extension.OwnedApplication;
import io.pinlog.worker.logic.CallAbandonedError;
import io.pinlog.worker.logic.LogicRunner;
import io.pinlog.worker.ownership.OwnedPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs the operations that were queued for one stream. They are concurrent, so grouping them by
 * kind is linearizable. One thread at a time runs a stage of the batch.
 *
 * <p>Steps normally have no thread of their own. They execute on the {@link StepExecutor}, after a
 * prefetch if the stream is cold, and the thread that completes their append answers them. Where a
 * stage would have to wait for anything else, a new virtual thread runs the rest of the batch.
 */
final class StreamBatch {
  /** The stream's queue. */
  interface Source {
    /** Adds the signals that have arrived meanwhile to the batch's operations, and returns them. */
    List<Operation.Step> takeQueuedSignals();

    /** Called once, after every operation has completed. */
    void endBatch();
  }

  private final StreamServices services;
  private final StreamCache cache;
  private final OwnedPartition partition;
  private final String streamId;
  private final List<Operation> operations;
  private final Source source;
  private final LogicRunner runner;
  private @Nullable StreamSession session;
  private @Nullable StepBatch steps;
  private boolean ended;

  StreamBatch(
      StreamServices services,
      StreamCache cache,
      OwnedPartition partition,
      String streamId,
      List<Operation> operations,
      Source source) {
    this.services = services;
    this.cache = cache;
    this.partition = partition;
    this.streamId = streamId;
    this.operations = operations;
    this.source = source;
    this.runner = new LogicRunner(services.watchdog(), _ -> restartBatch());
  }

  /** Runs the first stage on the step executor's thread. */
  void startBatch() {
    runStage(this::prefetchStream);
  }

  static void failOperations(
      String streamId, List<? extends Operation> operations, Throwable error) {
    PinlogException failure =
        error instanceof OutOfMemoryError
            ? new PinlogException(
                ErrorCode.UNAVAILABLE, "Stream " + streamId + ": the worker is out of memory")
            : PinlogException.from(error);
    operations.forEach(operation -> operation.result().completeExceptionally(failure));
  }

  private void prefetchStream() {
    String streamType = StreamIds.getType(streamId);
    OwnedApplication application = partition.findApplication(streamType);
    List<Operation.Step> pending = listPending(Operation.Step.class);
    if (application == null || pending.size() < operations.size()) {
      continueOnNewThread();
      return;
    }
    StreamSession opened = openSession(streamType, application);
    StepBatch created = new StepBatch(opened, pending, source::takeQueuedSignals);
    steps = created;
    CompletableFuture<?> reads = created.combineWithLookup(opened.startPrefetch());
    if (reads == null) {
      executeSteps(opened, created);
    } else {
      Runnable execution = () -> runStage(() -> executeSteps(opened, created));
      runStageAfter(reads, () -> services.watchdog().getStepExecutor().executeFirst(execution));
    }
  }

  private void executeSteps(StreamSession opened, StepBatch batch) {
    if (!opened.prepareSteps(batch.hasPendingTask())) {
      continueOnNewThread();
      return;
    }
    batch.advanceRound();
    CompletableFuture<?> append = opened.findPendingAppend();
    if (append == null) {
      answerSteps(opened, batch);
    } else {
      WorkerEnvironment environment = partition.getEnvironment();
      long startNanos = environment.getNanoTime();
      runStageAfter(
          append,
          () -> {
            services.throttle().recordAppend(startNanos, environment.getNanoTime());
            answerSteps(opened, batch);
          });
    }
  }

  private void answerSteps(StreamSession opened, StepBatch batch) {
    if (batch.canFinishWithoutBlocking()) {
      batch.finishSteps();
      finishBatch(opened);
    } else {
      continueOnNewThread();
    }
  }

  /** The abandoned thread keeps its session, and changes nothing else when its call returns. */
  private void restartBatch() {
    session = null;
    steps = null;
    runStage(this::continueOnNewThread);
  }

  private void continueOnNewThread() {
    Thread.startVirtualThread(() -> runStage(this::runRemainingOperations));
  }

  private void runRemainingOperations() {
    String streamType = StreamIds.getType(streamId);
    StreamSession opened =
        session != null ? session : openSession(streamType, partition.awaitApplication(streamType));
    // Steps run first, because their append confirms the head for the other operations.
    try {
      (steps != null
              ? steps
              : new StepBatch(opened, listPending(Operation.Step.class), source::takeQueuedSignals))
          .finishSteps();
    } catch (PinlogException e) {
      failOperations(streamId, listPending(Operation.Step.class), e);
    }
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
      failOperations(streamId, queries, e);
    }
    finishBatch(opened);
  }

  private StreamSession openSession(String streamType, OwnedApplication application) {
    session =
        new StreamSession(
            services,
            partition,
            cache.getOrCreateStream(streamId),
            streamType,
            application,
            runner);
    return session;
  }

  private <T extends Operation> List<T> listPending(Class<T> kind) {
    List<T> pending = new ArrayList<>(operations.size());
    for (Operation operation : operations) {
      if (kind.isInstance(operation) && !operation.result().isDone()) {
        pending.add(kind.cast(operation));
      }
    }
    return pending;
  }

  private void runStageAfter(CompletableFuture<?> future, Runnable stage) {
    var _ = future.whenComplete((_, _) -> runStage(stage));
  }

  private void runStage(Runnable stage) {
    try {
      stage.run();
    } catch (CallAbandonedError e) {
      // Another thread has taken over the batch.
    } catch (RuntimeException | Error e) {
      try {
        if (session != null) {
          session.abandonAppend();
        }
        failOperations(streamId, operations, e);
      } finally {
        endBatch();
      }
    }
  }

  private void finishBatch(StreamSession opened) {
    cache.retainStream(opened.stream, partition.getEnvironment().getNanoTime());
    endBatch();
  }

  private void endBatch() {
    if (!ended) {
      ended = true;
      source.endBatch();
    }
  }
}
