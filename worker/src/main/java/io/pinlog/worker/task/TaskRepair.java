package io.pinlog.worker.task;

import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.TaskKind;
import io.pinlog.api.TaskTable;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FailDeliveryRequest;
import io.pinlog.api.v1.FindRecordRequest;
import io.pinlog.api.v1.FindRecordResponse;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordAttemptsRequest;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.task.TaskHost;
import io.pinlog.engine.task.TaskMachine;
import io.pinlog.engine.task.TaskRecords;
import io.pinlog.worker.deploy.job.Waits;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.StreamService;
import io.pinlog.worker.stream.TaskContext;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Lists, retries and cancels the pending tasks of one workflow for an operator. Does not block. */
public final class TaskRepair {
  private static final int PAGE_TASK_COUNT = 100;

  private final StreamService streams;
  private final EffectRunner effects;
  private final StoreClient store;
  private final BiConsumer<FailDeliveryRequest, String> deliveryCanceller;
  private final Function<OwnedPartition, Optional<TaskScanner>> scannerFinder;

  /** {@code deliveryCanceller} blocks, and refuses a delivery under a request ID. */
  public TaskRepair(
      StreamService streams,
      EffectRunner effects,
      StoreClient store,
      BiConsumer<FailDeliveryRequest, String> deliveryCanceller,
      Function<OwnedPartition, Optional<TaskScanner>> scannerFinder) {
    this.streams = streams;
    this.effects = effects;
    this.store = store;
    this.deliveryCanceller = deliveryCanceller;
    this.scannerFinder = scannerFinder;
  }

  /** Adds the page of tasks that starts at {@code firstTaskId} to the result of {@code query}. */
  public CompletableFuture<GetWorkflowResponse> addTasks(
      CompletableFuture<GetWorkflowResponse> query, String streamId, String firstTaskId) {
    return query.thenCombine(
        store.listTasks(streamId, firstTaskId, PAGE_TASK_COUNT),
        (workflow, tasks) -> workflow.toBuilder().setTasks(tasks).build());
  }

  public CompletableFuture<GetWorkflowResponse> retryTask(
      OwnedPartition partition, RetryTaskRequest request) {
    return runAndQuery(partition, request.getStreamId(), () -> startAttempt(partition, request));
  }

  public CompletableFuture<GetWorkflowResponse> cancelTask(
      OwnedPartition partition, CancelTaskRequest request) {

    return runAndQuery(partition, request.getStreamId(), () -> endTask(partition, request));
  }

  /**
   * Once {@code request} is accepted, ends the backoff of the effects that precede the first such
   * request, so that they end now. If this fails, they end after their backoff.
   */
  public CompletableFuture<SignalResponse> interruptBackoffs(
      OwnedPartition partition, String streamId, CompletableFuture<SignalResponse> request) {
    var _ =
        request.thenAccept(
            accepted ->
                retryEffects(
                    partition, streamId, accepted.getPosition(), TaskKind.EFFECT.getIdPrefix()));
    return request;
  }

  private void retryEffects(
      OwnedPartition partition, String streamId, long endPosition, String firstTaskId) {
    var _ =
        store
            .listTasks(streamId, firstTaskId, PAGE_TASK_COUNT)
            .thenAccept(
                page -> {
                  for (Task task : page.getTasksList()) {
                    if (TaskKind.getKind(task) == TaskKind.EFFECT
                        && task.getPosition() < endPosition) {
                      retryIfCancelled(partition, task);
                    }
                  }
                  if (TaskKind.findById(page.getNextTaskId()) == TaskKind.EFFECT) {
                    retryEffects(partition, streamId, endPosition, page.getNextTaskId());
                  }
                });
  }

  /** An effect that follows the first request is a compensation, and keeps its backoff. */
  private void retryIfCancelled(OwnedPartition partition, Task task) {
    var _ =
        streams
            .prepareTask(partition, task)
            .thenAccept(
                context ->
                    context
                        .filter(TaskContext::isCancellationRequested)
                        .flatMap(_ -> scannerFinder.apply(partition))
                        .ifPresent(scanner -> scanner.retryTask(task)));
  }

  private CompletableFuture<GetWorkflowResponse> runAndQuery(
      OwnedPartition partition, String streamId, Runnable action) {
    return CompletableFuture.runAsync(action, Thread::startVirtualThread)
        .thenCompose(_ -> addTasks(streams.getWorkflow(partition, streamId), streamId, ""));
  }

  private void startAttempt(OwnedPartition partition, RetryTaskRequest request) {
    // Unlike a list of tasks, this reports a deletion.
    Futures.await(store.loadHead(request.getStreamId()));
    Task task = Futures.await(store.getTask(request.getStreamId(), request.getTaskId()));
    if (TaskTable.isTimer(task)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Stream %s: expected an effect or a signal to retry, found %s"
              .formatted(task.getStreamId(), task.getTaskId()));
    }
    if (request.getDiscardedAttempt() != 0) {
      discardResult(partition, task, request.getDiscardedAttempt());
    } else if (Futures.await(streams.prepareTask(partition, task)).isEmpty()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: %s cannot run now: the workflow is parked, or an earlier signal to the same receiver is pending"
              .formatted(task.getStreamId(), task.getTaskId()));
    }
    scannerFinder.apply(partition).ifPresent(scanner -> scanner.retryTask(task));
    partition.checkNotRevoked();
  }

  /** The store ignores a count of attempts that it has reached, so a repetition changes nothing. */
  private void discardResult(OwnedPartition partition, Task task, int attempt) {
    int failedCount = task.getAttempts().getFailedCount();
    boolean isKept = Tasks.hasKeptResult(task);
    if (isKept ? attempt != failedCount : attempt < 0 || attempt >= failedCount) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: expected %s to keep the result of attempt %d, found %s"
              .formatted(
                  task.getStreamId(),
                  task.getTaskId(),
                  attempt,
                  isKept ? "that of attempt " + failedCount : "no result"));
    }
    Futures.await(
        store.recordAttempts(
            RecordAttemptsRequest.newBuilder()
                .setStreamId(task.getStreamId())
                .setTaskId(task.getTaskId())
                .setAttempts(
                    TaskMachine.discardResult(attempt, partition.getEnvironment().getTimeMs()))
                .build()));
  }

  private void endTask(OwnedPartition partition, CancelTaskRequest request) {
    if (isCancellationStored(request)) {
      return;
    }
    try {
      storeCancellation(partition, request);
    } catch (PinlogException e) {
      // An overlapping attempt of the same request may have ended the task.
      if (!isCancellationStored(request)) {
        throw e;
      }
    }
  }

  private void storeCancellation(OwnedPartition partition, CancelTaskRequest request) {
    String taskId = request.getTaskId();
    TaskKind kind = TaskKind.findById(taskId);
    if (kind == null) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "Stream %s: expected the ID of a pending task, found %s"
              .formatted(request.getStreamId(), taskId));
    }
    boolean hasOutcome =
        switch (kind) {
          case TIMER, CHILD -> false;
          case PARENT -> throw Deliveries.createOutcomeRequiredException(request.getStreamId());
          case EFFECT -> tryFailEffect(partition, request);
          case SIGNAL -> {
            DeliveryId id =
                Deliveries.parseId(
                    request.getStreamId(), taskId.substring(kind.getIdPrefix().length()));
            deliveryCanceller.accept(
                FailDeliveryRequest.newBuilder().setId(id).setReason(request.getReason()).build(),
                request.getRequestId());
            yield true;
          }
        };
    if (!hasOutcome) {
      deleteTask(partition, request);
    }
  }

  private void deleteTask(OwnedPartition partition, CancelTaskRequest request) {
    long position = Futures.await(streams.deleteTask(partition, request)).getPosition();
    checkSameTask(request, Futures.await(store.readRecord(request.getStreamId(), position)));
  }

  /** Throws {@code CONFLICT} if the ID of {@code request} has another use. */
  private boolean isCancellationStored(CancelTaskRequest request) {
    FindRecordResponse found = findRecord(request.getStreamId(), request.getRequestId());
    if (found.hasRecord()) {
      checkSameTask(request, found.getRecord());
    }
    return found.hasRecord();
  }

  /** Only a cancellation has both a task ID and a client's request ID. */
  private static void checkSameTask(CancelTaskRequest request, StreamRecord stored) {
    if (!stored.getTaskId().equals(request.getTaskId())) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: expected request ID %s to repeat the %s, found %s; use a new request ID"
              .formatted(
                  request.getStreamId(),
                  request.getRequestId(),
                  stored.getTaskId().isEmpty()
                      ? stored.getKind().name()
                      : "cancellation of " + stored.getTaskId(),
                  request.getTaskId()));
    }
  }

  private FindRecordResponse findRecord(String streamId, String requestId) {
    return Futures.await(
        store.findRecord(
            FindRecordRequest.newBuilder().setStreamId(streamId).setRequestId(requestId).build()));
  }

  /** Returns false if the stream is parked, or no handler can create the failure event. */
  private boolean tryFailEffect(OwnedPartition partition, CancelTaskRequest request) {
    Task task = Futures.await(store.getTask(request.getStreamId(), request.getTaskId()));
    TaskHost.Handler handler =
        Futures.await(streams.prepareTask(partition, task))
            .flatMap(context -> effects.findHandler(context, task, TaskQueue.PUNCTUAL, () -> true))
            .orElse(null);
    if (handler == null) {
      return false;
    }
    if (Tasks.hasKeptResult(task)) {
      // The next attempt applies the result, or parks the stream, whose task can be deleted.
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: %s ended before it could be cancelled, and its result is pending"
              .formatted(task.getStreamId(), task.getTaskId()));
    }
    String message =
        "An operator cancelled the effect"
            + (request.getReason().isEmpty() ? "" : ": " + request.getReason());
    Optional<Payload> event;
    try {
      event = handler.createFailureEvent(message);
    } catch (InterruptedException e) {
      throw Waits.translateInterrupt(e);
    }
    // The store indexes one request ID for each record, and refuses its reuse.
    String requestId = request.getRequestId();
    Futures.await(
        streams.finishTask(
            partition,
            task,
            requestId,
            timeMs ->
                TaskRecords.createEffectFinished(task, event.orElse(null), timeMs).toBuilder()
                    .setRequestId(requestId)
                    .build()));
    StreamRecord outcome = findRecord(task.getStreamId(), requestId).getRecord();
    if (!outcome.getTaskId().equals(task.getTaskId())
        || !outcome.getPayload().equals(event.orElse(Payload.getDefaultInstance()))) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: %s ended before it could be cancelled"
              .formatted(task.getStreamId(), task.getTaskId()));
    }
    return true;
  }
}
