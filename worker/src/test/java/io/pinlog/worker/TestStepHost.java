package io.pinlog.worker;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.core.step.StepDriver;
import io.pinlog.core.step.StepHost;
import io.pinlog.core.step.WorkerCall;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Runs the production {@link StepDriver} between a test's store and its worker. */
final class TestStepHost implements StepHost {
  final StepDriver driver = new StepDriver(this, 64 << 20, 16 << 20);
  final AtomicInteger standbyRoundCount = new AtomicInteger();
  final CountDownLatch preparationEnd = new CountDownLatch(1);
  private final Executor driverThread =
      MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);
  private final RequestExecutor store;
  private final RequestExecutor replica;
  private final Consumer<byte[]> worker;

  TestStepHost(RequestExecutor store, RequestExecutor replica, Consumer<byte[]> worker) {
    this.replica = replica;
    this.store = store;
    this.worker = worker;
    runOnDriver(() -> driver.setWorkerAvailable(true));
  }

  CompletableFuture<Response> handleRequest(Request request) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    try {
      WorkerCall call = new WorkerCall(request, getNanoTime(), response::complete);
      runOnDriver(() -> driver.admitCalls(List.of(call)));
    } catch (PinlogException e) {
      response.complete(e.toResponse());
    }
    return response;
  }

  void receiveBatch(ByteBuffer batch) {
    byte[] bytes = ByteString.copyFrom(batch).toByteArray();
    runOnDriver(() -> driver.receiveBatch(bytes));
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public void runOnDriver(Runnable task) {
    driverThread.execute(task);
  }

  @Override
  public void requestFlush(boolean urgent) {
    runOnDriver(driver::flushBatch);
  }

  @Override
  public void sendBatch(ByteBuffer batch) {
    worker.accept(ByteString.copyFrom(batch).toByteArray());
  }

  @Override
  public CompletableFuture<List<Response>> executeAppends(
      int groupId, ByteString appends, int count) {
    try {
      List<CompletableFuture<Response>> results =
          executeRequests(groupId, RequestBatch.parseFrom(appends).getRequestsList());
      return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
          .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public List<CompletableFuture<Response>> executeRequests(int groupId, List<Request> requests) {
    return requests.stream().map(request -> startRequest(store, request)).toList();
  }

  @Override
  public CompletableFuture<Response> executeWithoutBarrier(int groupId, Request query) {
    return startRequest(replica, query);
  }

  /** Each request gets a thread, because a test's interceptor may block. */
  private static CompletableFuture<Response> startRequest(
      RequestExecutor executor, Request request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(executor::execute, Thread::startVirtualThread)
        .exceptionally(error -> PinlogException.from(error).toResponse());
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
  public void recordPreparationEnd() {
    preparationEnd.countDown();
  }

  @Override
  public void recordStandbyRound(int groupId, long durationNanos) {
    standbyRoundCount.incrementAndGet();
  }

  @Override
  public void recordStage(Stage stage, long durationNanos) {}
}
