package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.ImmutableMap;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.AwaitResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ReplyStatus;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Starts trees of workflows, asks, cancels and resets them, and checks them with {@link Families}.
 */
final class FamilyClient {
  private static final List<String> POLICIES = List.of("TERMINATE", "REQUEST_CANCEL", "ABANDON");

  private record Observation(String streamId, SignalResponse response) {}

  private final RunContext context;
  private final RequestExecutor executor;
  private final String application;
  private final StoreClient store;
  private final WorkflowClient workflows;
  private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();

  FamilyClient(RunContext context, RequestExecutor executor) {
    this.context = context;
    this.executor = executor;
    application = context.releases.getFamilyApplication();
    store = new StoreClient(executor);
    workflows = new WorkflowClient(executor);
  }

  void deployApplication() {
    new ApplicationOperator(context, executor, application)
        .deployOtherRelease(context.releases.getFamilyRelease());
  }

  void runRandomScript(RandomGenerator random) {
    String rootId = application + "/" + context.sequence.incrementAndGet();
    List<String> childIds = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      childIds.add(rootId + "." + count);
    }
    if (random.nextInt(4) == 0) {
      // The start of this child is refused, so no policy may close it.
      startWorkflow(random, childIds.getFirst(), List.of(), -1);
    }
    startWorkflow(random, rootId, childIds, random.nextInt(4) == 0 ? 0 : -1);
    List<Runnable> retries = new ArrayList<>();
    for (int count = random.nextInt(2, 6); count > 0; count--) {
      String streamId = random.nextBoolean() ? rootId : RunContext.drawElement(random, childIds);
      String requestId = context.createRequestId(application);
      switch (random.nextInt(8)) {
        case 0 -> callIfOpen(() -> workflows.cancelWorkflow(streamId, requestId, ""));
        case 1 -> callIfOpen(() -> workflows.requestCancellation(streamId, requestId, ""));
        case 2 -> resetWorkflow(streamId, requestId);
        default -> {
          Payload signal =
              Entry.createPayload(random.nextInt(3) == 0 ? "Ask" : "Join", 1, ImmutableMap.of());
          retries.add(() -> sendSignal(rootId, requestId, signal));
          retries.getLast().run();
        }
      }
      context.environment.sleepFor(random.nextLong(400));
    }
    retries.forEach(Runnable::run);
  }

  /** Closes what no policy will, waits for every link, and checks the histories. */
  void finishFamilies() {
    context.awaitDrained(this::closeRemainingWorkflows);
    Map<String, List<StreamRecord>> histories = new TreeMap<>();
    for (StreamHead head : listHeads()) {
      histories.put(head.getStreamId(), readHistory(head.getStreamId()));
    }
    Families families = new Families(histories, context.environment);
    families.checkChildren();
    histories.forEach(
        (streamId, history) ->
            history.stream()
                .filter(record -> record.getPayload().getType().equals("Join"))
                .forEach(join -> checkStoredReply(families, streamId, join.getPosition())));
    for (Observation observation : observations) {
      SignalResponse response = observation.response();
      if (response.getReplyStatus() != ReplyStatus.REPLY_PENDING) {
        families.checkReply(
            observation.streamId(),
            response.getPosition(),
            response.getReplyStatus(),
            response.getReply());
      }
    }
  }

  private void checkStoredReply(Families families, String streamId, long position) {
    AwaitResponse reply =
        context.retryRequest(() -> await(workflows.awaitReply(streamId, position, Duration.ZERO)));
    families.checkReply(streamId, position, reply.getReplyStatus(), reply.getReply());
  }

  /** Returns a workflow that is open, or has a pending task. */
  private Optional<String> closeRemainingWorkflows() {
    Optional<String> backlog = Optional.empty();
    for (StreamHead head : listHeads()) {
      String streamId = head.getStreamId();
      var query = GetWorkflowRequest.newBuilder().setStreamId(streamId).setIncludeTasks(true);
      if (head.getStatus() == StreamStatus.STREAM_OPEN) {
        if (!Families.isClosedByItsParent(readHistory(streamId), this::readHistory)) {
          String requestId = context.createRequestId(application);
          callIfOpen(() -> workflows.cancelWorkflow(streamId, requestId, ""));
        }
        backlog = Optional.of(streamId + " is open");
      } else if (await(workflows.getWorkflow(query.build())).getTasks().getTaskCount() > 0) {
        backlog = Optional.of(streamId + " has a pending link or delivery");
      }
    }
    return backlog;
  }

  private void startWorkflow(
      RandomGenerator random, String streamId, List<String> childIds, long delayMs) {
    List<String> policies =
        childIds.stream().map(_ -> RunContext.drawElement(random, POLICIES)).toList();
    Payload start =
        Entry.createPayload(
            "Start",
            1,
            ImmutableMap.of(
                "childIds", childIds,
                "policies", policies,
                "delayMs", delayMs,
                "depth", random.nextInt(1, 3)));
    String requestId = context.createRequestId(application);
    context.retryRequest(() -> await(workflows.sendSignal(streamId, requestId, start)));
  }

  private void sendSignal(String streamId, String requestId, Payload signal) {
    callIfOpen(() -> workflows.sendSignal(streamId, requestId, signal))
        .ifPresent(response -> observations.add(new Observation(streamId, response)));
  }

  /** Reopens a closed workflow, and gives up the children that its close has ended. */
  private void resetWorkflow(String streamId, String requestId) {
    var request =
        ResetWorkflowRequest.newBuilder()
            .setStreamId(streamId)
            .setRequestId(requestId)
            .setToPosition(0)
            .addSkip("child:" + application)
            .addSkip("timer:due")
            .setIgnoreUnmatched(true);
    callIfOpen(() -> workflows.resetWorkflow(request.build()));
  }

  /** Returns nothing if the workflow has closed, or has not started yet. */
  private <T> Optional<T> callIfOpen(Supplier<CompletableFuture<T>> call) {
    try {
      return Optional.of(context.retryRequest(() -> await(call.get())));
    } catch (PinlogException e) {
      context.checkFailure(
          "a request to a family",
          e.getFailure(),
          e.getCode() == ErrorCode.NOT_FOUND
              || e.getFailure().getReason().equals("WORKFLOW_CLOSED"));
      return Optional.empty();
    }
  }

  private List<StreamHead> listHeads() {
    ListStreamsRequest request = ListStreamsRequest.newBuilder().setStreamType(application).build();
    return context.retryRequest(() -> store.scanStreams(request).toList());
  }

  private List<StreamRecord> readHistory(String streamId) {
    return context.retryRequest(() -> store.scanRecords(streamId, 0).toList());
  }
}
