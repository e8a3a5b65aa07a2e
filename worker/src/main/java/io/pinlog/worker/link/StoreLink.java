package io.pinlog.worker.link;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Int64Value;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.StringValue;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.RequestValidator;
import io.pinlog.api.link.LinkMessage;
import io.pinlog.api.link.LinkReader;
import io.pinlog.api.link.LinkWriter;
import io.pinlog.api.v1.Acquisition;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReplayCounts;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.WorkflowRequest;
import io.pinlog.worker.logic.StepExecutor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The worker's conversation with its store, without the socket. Everything that becomes ready while
 * the step executor is busy goes into one batch. Thread-safe, and no method blocks.
 */
public final class StoreLink {
  /** With this much output, the store can start on it while the worker executes the rest. */
  private static final int EARLY_FLUSH_BYTES = 1 << 20;

  /** A deposed leader's backlog would only load its successor, which refuses it as stale. */
  private static final int MAX_REROUTED_REQUESTS = 64;

  /** Gets the store's messages in order. No method may block. */
  public interface Listener {
    void onAssignment(Assignment assignment);

    void onAcquisition(Acquisition acquisition);

    void onWorkflowRequest(long callId, int slot, WorkflowRequest request);

    void onNodeLoad(int cpuPercent, long queueDelayNanos);

    void onExtensionRequest(long callId, Request request);
  }

  /** A signal's response, which the store sends if the signal's append is a new commit. */
  public record Answer(long callId, SignalResponse response) {}

  /**
   * The response of some queries, which the store sends if an append or a check confirms its head.
   */
  public record GuardedResponse(List<Long> callIds, Response response) {
    public static final GuardedResponse NONE =
        new GuardedResponse(List.of(), Response.getDefaultInstance());
  }

  /** {@code answered} means that the store has sent the append's answers. */
  public record AppendOutcome(long logIndex, boolean duplicate, boolean answered) {}

  /** {@code request} is null for the check of a head. */
  private record PendingAppend(
      @Nullable Request request, CompletableFuture<AppendOutcome> outcome) {}

  private final Consumer<ByteBuffer> sender;
  private final RequestExecutor cluster;
  private final StepExecutor executor;
  private final Queue<byte[]> inputBatches = new ConcurrentLinkedQueue<>();
  private final AtomicInteger inputBatchCount = new AtomicInteger();
  private final Listener listener;
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final Map<Long, PendingAppend> pendingAppends = new ConcurrentHashMap<>(8192);
  private final Map<Long, CompletableFuture<Response>> pendingRequests = new ConcurrentHashMap<>();
  private final Semaphore reroutePermits = new Semaphore(MAX_REROUTED_REQUESTS);
  private final CommitFeeds commitFeeds = new CommitFeeds(Runtime.getRuntime().maxMemory() / 32);
  private final AtomicLong lastRequestId = new AtomicLong();

  // Guarded by this.
  private LinkWriter output = new LinkWriter();
  private boolean earlyFlushQueued;

  // Guarded by sendLock, which is taken before this.
  private final Object sendLock = new Object();
  private LinkWriter spareOutput = new LinkWriter();

  /**
   * Creates a link.
   *
   * @param sender sends a copy of a batch, and may block
   * @param cluster routes the requests that this node cannot execute
   */
  public StoreLink(
      Consumer<ByteBuffer> sender,
      RequestExecutor cluster,
      StepExecutor executor,
      Listener listener) {
    this.sender = sender;
    this.cluster = cluster;
    this.executor = executor;
    this.listener = listener;

    var _ = failure.thenRun(this::failPendingRequests);
  }

  /** Returns a future that completes if a message was lost. Only a new worker can continue then. */
  public CompletableFuture<Throwable> getFailure() {
    return failure;
  }

  public CommitFeeds getCommitFeeds() {
    return commitFeeds;
  }

  public void receiveBatch(byte[] batch) {
    inputBatches.add(batch);
    if (inputBatchCount.getAndIncrement() == 0) {
      executor.execute(this::readNextBatch);
    }
  }

  /** Lets the store acquire partitions for this worker. It also counts as a heartbeat. */
  public void sendOwner(String owner) {
    addMessage(LinkMessage.OWNER, 0, StringValue.of(owner));
  }

  public void sendResponse(long callId, Response response) {
    runGuarded(() -> addMessage(LinkMessage.RESPONSE, callId, response));
  }

  /** Executes a partition command or query once, on this node. */
  public CompletableFuture<Response> executeLocally(Request request) {
    return sendRequest(LinkMessage.STORE_REQUEST, request);
  }

  /** Reads what the local replica has applied, whichever node leads the group. */
  public CompletableFuture<Response> queryReplica(int groupId, Request query) {
    return sendRequest(LinkMessage.REPLICA_QUERY, query.toBuilder().setGroupId(groupId).build());
  }

  public void sendStandbyRound(int groupId, long durationNanos) {
    addMessage(LinkMessage.STANDBY_ROUND, groupId, Int64Value.of(durationNanos));
  }

  public void sendPreparationEnd() {
    addMessage(LinkMessage.PREPARATION_END, 0, Empty.getDefaultInstance());
  }

  public void sendReplayCounts(ReplayCounts counts) {
    addMessage(LinkMessage.REPLAY_COUNTS, 0, counts);
  }

  private CompletableFuture<Response> sendRequest(LinkMessage kind, Request request) {
    long id = lastRequestId.incrementAndGet();
    CompletableFuture<Response> response = new CompletableFuture<>();
    pendingRequests.put(id, response);
    addMessage(kind, id, request);
    if (failure.isDone()) {
      failPendingRequests();
    }
    return response;
  }

  /** Executes {@code request} on this node if its response is small, and otherwise routes it. */
  public CompletableFuture<Response> executeRequest(Request request) {
    StoreQuery query = request.getStoreQuery();
    return request.hasStoreCommand()
            || query.hasLoadStream()
            || query.hasFindRequests()
            || query.getReadChanges().getChecksumOnly()
        ? executeLocally(request)
            .exceptionallyCompose(error -> rerouteRequest(request, PinlogException.from(error)))
        : cluster.execute(request);
  }

  /** Appends the records of one stream. The store proposes their bytes as they are. */
  public CompletableFuture<AppendOutcome> appendRecords(
      int slot, AppendRequest append, List<Answer> answers, GuardedResponse responses) {
    RequestValidator.validateAppend(append);
    Request request =
        Request.newBuilder()
            .setSlot(slot)
            .setStoreCommand(StoreCommand.newBuilder().setAppend(append))
            .build();
    RequestBatch body = RequestBatch.newBuilder().addRequests(request).build();
    return sendGuarded(LinkMessage.APPEND, slot, body, request, answers, responses);
  }

  /**
   * Confirms the epoch and the position of {@code head}, which has no records, with a read barrier.
   * The result fails if they are outdated.
   */
  public CompletableFuture<?> checkHead(int slot, AppendRequest head, GuardedResponse responses) {
    return sendGuarded(LinkMessage.HEAD_CHECK, slot, head, null, List.of(), responses);
  }

  private CompletableFuture<AppendOutcome> sendGuarded(
      LinkMessage kind,
      int slot,
      MessageLite body,
      @Nullable Request request,
      List<Answer> answers,
      GuardedResponse responses) {
    long id = lastRequestId.incrementAndGet();
    PendingAppend pending = new PendingAppend(request, new CompletableFuture<>());
    pendingAppends.put(id, pending);
    synchronized (this) {
      int previousBytes = output.getByteCount();
      try {
        for (Answer answer : answers) {
          output.addMessage(LinkMessage.ANSWER, answer.callId(), 0, answer.response());
        }
        for (int index = 0; index < responses.callIds().size(); index++) {
          long callId = responses.callIds().get(index);
          if (index == 0) {
            output.addMessage(LinkMessage.GUARDED_RESPONSE, callId, 0, responses.response());
          } else {
            output.addMessage(LinkMessage.REPEATED_RESPONSE, callId, 0, Empty.getDefaultInstance());
          }
        }
        output.addMessage(kind, id, slot, body);
      } catch (OutOfMemoryError e) {
        // The answers would otherwise be sent when another stream's append commits.
        output.truncateTo(previousBytes);
        pendingAppends.remove(id);
        throw e;
      }
      scheduleFlush(previousBytes);
    }
    if (failure.isDone()) {
      failPendingRequests();
    }
    return pending.outcome();
  }

  /** Sends the collected messages, or a heartbeat if there are none. Blocks. */
  public void sendHeartbeat() {
    flushOutput(true);
  }

  private synchronized void addMessage(LinkMessage kind, long id, MessageLite body) {
    int previousBytes = output.getByteCount();
    output.addMessage(kind, id, 0, body);
    scheduleFlush(previousBytes);
  }

  private void scheduleFlush(int previousBytes) {
    if (output.getByteCount() >= EARLY_FLUSH_BYTES && !earlyFlushQueued) {
      earlyFlushQueued = true;
      executor.executeFirst(() -> flushOutput(false));
    } else if (previousBytes == 0) {
      executor.executeLast(() -> flushOutput(false));
    }
  }

  private void flushOutput(boolean sendsEmptyBatch) {
    synchronized (sendLock) {
      synchronized (this) {
        LinkWriter filled = output;
        output = spareOutput;
        spareOutput = filled;
        earlyFlushQueued = false;
      }
      if (sendsEmptyBatch || spareOutput.getByteCount() > 0) {
        runGuarded(() -> sender.accept(spareOutput.takeBatch()));
      }
    }
  }

  /**
   * The next batch follows this one's steps, which therefore find their inputs in the CPU cache.
   */
  private void readNextBatch() {
    runGuarded(
        () -> {
          readBatch(new LinkReader(inputBatches.remove()));
          if (inputBatchCount.decrementAndGet() > 0) {
            executor.execute(this::readNextBatch);
          }
        });
  }

  private void readBatch(LinkReader reader) {
    List<CommitFeeds.Commit> commits = new ArrayList<>();
    while (reader.hasNext()) {
      LinkMessage kind = reader.readMessage();
      long id = reader.getId();
      switch (kind) {
        case ASSIGNMENT -> listener.onAssignment(parseBody(reader, Assignment.parser()));
        case ACQUISITION -> listener.onAcquisition(parseBody(reader, Acquisition.parser()));
        case WORKFLOW_REQUEST ->
            listener.onWorkflowRequest(
                id, (int) reader.getArgument(), parseBody(reader, WorkflowRequest.parser()));
        case QUEUE_DELAY -> listener.onNodeLoad((int) id, reader.getArgument());
        case EXTENSION_REQUEST ->
            listener.onExtensionRequest(id, parseBody(reader, Request.parser()));
        case COMMITTED -> {
          PendingAppend append = requireNonNull(pendingAppends.remove(id));
          Request request = append.request();
          if (request != null) {
            commits.add(
                new CommitFeeds.Commit(
                    request.getSlot(),
                    reader.getArgument(),
                    request.getStoreCommand().getAppend()));
          }
          append.outcome().complete(new AppendOutcome(reader.getArgument(), false, true));
        }
        case STORE_RESPONSE -> finishRequest(id, parseBody(reader, Response.parser()));
        default ->
            throw new IllegalStateException("Expected a message for the worker, found " + kind);
      }
    }
    commitFeeds.publishCommits(commits);
  }

  private static <T> T parseBody(LinkReader reader, Parser<T> parser) {
    return Allocations.retryAllocation(() -> reader.parseBody(parser));
  }

  private void finishRequest(long id, Response response) {
    PinlogException error =
        response.hasFailure() ? PinlogException.fromRemoteFailure(response.getFailure()) : null;
    PendingAppend append = pendingAppends.remove(id);
    if (append == null) {
      completeFuture(requireNonNull(pendingRequests.remove(id)), response, error);
      return;
    }
    Request request = append.request();
    if (request == null) {
      append.outcome().completeExceptionally(requireNonNull(error));
      return;
    }
    (error == null ? CompletableFuture.completedFuture(response) : rerouteRequest(request, error))
        .thenApply(result -> result.getStore().getAppend())
        .thenApply(result -> new AppendOutcome(result.getLogIndex(), result.getDuplicate(), false))
        .whenComplete((outcome, cause) -> completeFuture(append.outcome(), outcome, cause));
  }

  /** A command with an unknown outcome is not repeated. Its caller ends the epoch instead. */
  private CompletableFuture<Response> rerouteRequest(Request request, PinlogException error) {
    boolean repeatable =
        error.getCode() == ErrorCode.OVERLOADED
            || (error.getCode() == ErrorCode.UNAVAILABLE && request.hasStoreQuery());
    if (error.getCode() == ErrorCode.NOT_LEADER) {
      return reroutePermits.tryAcquire()
          ? cluster.execute(request).whenComplete((_, _) -> reroutePermits.release())
          : CompletableFuture.failedFuture(error);
    }
    return repeatable ? cluster.execute(request) : CompletableFuture.failedFuture(error);
  }

  private static <T> void completeFuture(
      CompletableFuture<T> future, @Nullable T value, @Nullable Throwable error) {
    if (error == null) {
      future.complete(requireNonNull(value));
    } else {
      future.completeExceptionally(error);
    }
  }

  private void failPendingRequests() {
    PinlogException error =
        new PinlogException(ErrorCode.UNAVAILABLE, "The link to the store has ended");
    pendingRequests.values().removeIf(pending -> pending.completeExceptionally(error));
    pendingAppends.values().removeIf(pending -> pending.outcome().completeExceptionally(error));
  }

  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      failure.complete(e);
    }
  }
}
