package io.pinlog.simulator.workflow;

import com.google.protobuf.ByteString;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.step.RoundScheduler;
import io.pinlog.core.step.StepDriver;
import io.pinlog.core.step.StepHost;
import io.pinlog.simulator.kernel.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Runs a node's production {@link StepDriver} and {@link RoundScheduler}, with random delays on the
 * link in each direction.
 */
final class SimulatedStepHost implements StepHost, RoundScheduler.Loop {

  final StepDriver driver;
  private final Scheduler scheduler;
  private final RequestExecutor store;
  private final Consumer<byte[]> worker;
  private final Queue<byte[]> workerBatches = new ArrayDeque<>();
  private final RoundScheduler rounds;
  private long timerNumber;

  /** {@code store} executes a request once, on the worker's own node. */
  SimulatedStepHost(Scheduler scheduler, RequestExecutor store, Consumer<byte[]> worker) {
    this.scheduler = scheduler;
    this.store = store;
    this.worker = worker;
    // Small limits make requests wait, and the smallest refuse them.
    long windowBytes = 4096L << scheduler.random.nextInt(8);
    driver = new StepDriver(this, 8 * windowBytes, windowBytes);
    rounds =
        new RoundScheduler(this, RoundScheduler.Pacing.forNode(scheduler.random.nextInt(1, 5), 12));
    rounds.setDispatcher(driver::flushBatch);
  }

  void receiveBatch(ByteBuffer batch) {
    workerBatches.add(ByteString.copyFrom(batch).toByteArray());
    runOnDriver(() -> driver.receiveBatch(workerBatches.remove()));
  }

  @Override
  public long getNanoTime() {
    return scheduler.getTimeMillis() * 1_000_000;
  }

  @Override
  public void runOnDriver(Runnable task) {
    scheduler.scheduleTask(0, task);
  }

  @Override
  public void requestFlush(boolean urgent) {
    rounds.requestRound();
    if (urgent) {
      runOnLoop(driver::flushMessages);
    }
  }

  @Override
  public void finishExecution(boolean isAwaited) {
    rounds.finishExecution(isAwaited);
  }

  @Override
  public void runOnLoop(Runnable task) {
    runOnDriver(task);
  }

  @Override
  public void setTimer(long delayNanos, Runnable task) {
    long number = ++timerNumber;
    scheduler.scheduleTask(
        Math.ceilDiv(delayNanos, 1_000_000),
        () -> {
          if (number == timerNumber) {
            task.run();
          }
        });
  }

  @Override
  public void sendBatch(ByteBuffer batch) {
    worker.accept(ByteString.copyFrom(batch).toByteArray());
  }

  /** The appends travel separately, which allows more interleavings than a real node has. */
  @Override
  public CompletableFuture<List<Response>> executeAppends(
      int groupId, ByteString appends, int count) {
    List<CompletableFuture<Response>> results =
        executeRequests(
            groupId, StoredMessages.parseMessage(RequestBatch.parser(), appends).getRequestsList());
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
  }

  @Override
  public List<CompletableFuture<Response>> executeRequests(int groupId, List<Request> requests) {
    return requests.stream().map(this::executeRequest).toList();
  }

  private CompletableFuture<Response> executeRequest(Request request) {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    CompletableFuture<Response> response =
        start
            .thenCompose(_ -> store.execute(request))
            .exceptionally(error -> PinlogException.from(error).toResponse());
    if (request.getStoreQuery().getLoadStream().getSpeculative()) {
      start.complete(true);
    } else {
      rounds.addProposer(
          () -> {
            start.complete(true);
            rounds.addEntry(response);
          });
    }
    return response;
  }

  @Override
  public Response createNotLeaderResponse(int slot, int groupId) {
    return Failures.createResponse(ErrorCode.NOT_LEADER, "The node does not lead slot " + slot);
  }

  @Override
  public String findApplication(int groupId, String streamType) {
    return streamType;
  }

  @Override
  public void recordStage(Stage stage, long durationNanos) {}
}
