package io.pinlog.worker;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.HistoryPage;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.client.Futures;
import io.pinlog.client.WorkflowClient;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.extension.WorkerExtension;
import io.pinlog.worker.stream.ShadowMismatch;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** A worker runtime whose store requests a test can count, delay and fail. */
final class TestWorker implements WorkerExtension {
  final WorkerRuntime runtime;
  final TestStepHost host;
  final WorkflowClient client;
  final List<ShadowMismatch> mismatches = new CopyOnWriteArrayList<>();
  final AtomicInteger appendCount = new AtomicInteger();
  final AtomicInteger rehydrationCount = new AtomicInteger();
  final AtomicInteger readRecordCount = new AtomicInteger();
  final List<ByteString> downloadedReleases = new CopyOnWriteArrayList<>();
  volatile RequestExecutor network;
  volatile boolean downloadsFail;
  private final TestPartition partition;

  TestWorker(TestPartition partition, WorkerConfig config) {
    this.partition = partition;
    this.network = partition;
    host = new TestStepHost(this::executeLocally, this::executeRouted, this::receiveBatch);
    runtime =
        WorkerRuntime.start(
            config,
            new ClusterAccess(this::executeRouted, host::receiveBatch, this::downloadRelease),
            new SystemEnvironment(),
            List.of(_ -> this));
    client =
        new WorkflowClient(
            request -> host.handleRequest(request).thenCompose(TestPartition::convertResponse));
  }

  /** Creates a payload from JSON in which apostrophes stand for quotation marks. */
  static Payload createPayload(String type, String json) {
    return Payload.newBuilder()
        .setType(type)
        .setSchemaVersion(1)
        .setData(ByteString.copyFromUtf8(json.replace('\'', '"')))
        .build();
  }

  static <T> CompletableFuture<T> createFailure(ErrorCode code) {
    return CompletableFuture.failedFuture(new PinlogException(code, "Injected failure"));
  }

  CompletableFuture<SignalResponse> startSignal(
      String streamId, String requestId, String type, String json) {
    return client.sendSignal(streamId, requestId, createPayload(type, json));
  }

  CompletableFuture<SignalResponse> startDeposit(String streamId, String requestId, long amount) {
    return startSignal(streamId, requestId, "Deposit", "{'amount':" + amount + "}");
  }

  SignalResponse sendSignal(String streamId, String type, String json) {
    return Futures.await(startSignal(streamId, UUID.randomUUID().toString(), type, json));
  }

  SignalResponse sendDeposit(String streamId, long amount) {
    return Futures.await(startDeposit(streamId, UUID.randomUUID().toString(), amount));
  }

  long getBalance(String streamId) {
    return parseBalance(Futures.await(client.getWorkflow(streamId)));
  }

  static long parseBalance(GetWorkflowResponse workflow) {
    return Long.parseLong(workflow.getState().toStringUtf8().replaceAll("[^-0-9]", ""));
  }

  /** Passes the next request that matches {@code filter} to {@code interceptor}. */
  void interceptNext(Predicate<Request> filter, RequestExecutor interceptor) {
    AtomicBoolean intercepted = new AtomicBoolean();
    network =
        request ->
            (filter.test(request) && intercepted.compareAndSet(false, true)
                    ? interceptor
                    : partition)
                .execute(request);
  }

  static boolean isAppend(Request request) {
    return request.getStoreCommand().hasAppend();
  }

  /** Runs {@code trigger}, and returns when its append is held. Running the result delivers it. */
  Runnable holdAppend(Runnable trigger) {
    CompletableFuture<Request> held = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    interceptNext(
        TestWorker::isAppend,
        request -> {
          held.complete(request);
          return released.thenCompose(_ -> partition.execute(request));
        });
    trigger.run();
    Futures.await(held);
    return () -> {
      awaitLink();
      released.complete(null);
    };
  }

  @Override
  public Request.OperationCase getOperationCase() {
    return Request.OperationCase.DEPLOY;
  }

  @Override
  public Response handleRequest(Request request) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void onShadowMismatch(ShadowMismatch mismatch) {
    mismatches.add(mismatch);
  }

  @Override
  public void close() {}

  /** Returns when the worker has applied {@code assignment}. */
  void sendAssignment(Assignment assignment) {
    host.runOnDriver(() -> host.driver.setAssignment(assignment));
    awaitLink();
  }

  /**
   * Returns when the worker has read every earlier request, which it shows by refusing an empty
   * one.
   */
  void awaitLink() {
    // A closed worker stops reading at the first response to a request that it has already failed.
    CompletableFuture.anyOf(
            host.handleRequest(Request.newBuilder().setGroupId(TestPartition.GROUP_ID).build()),
            runtime.getLink().getFailure())
        .join();
  }

  private void receiveBatch(byte[] batch) {
    runtime.getLink().receiveBatch(batch);
  }

  private CompletableFuture<Response> executeRouted(Request request) {
    appendCount.addAndGet(isAppend(request) ? 1 : 0);
    StoreQuery query = request.getStoreQuery();
    rehydrationCount.addAndGet(
        query.hasLoadStream() && !query.getLoadStream().getHeadOnly() ? 1 : 0);
    rehydrationCount.addAndGet(
        (int)
            query.getReadHistories().getStartsList().stream()
                .filter(start -> start.getFromPosition() == 0)
                .count());
    return network
        .execute(request)
        .thenApply(
            response -> {
              readRecordCount.addAndGet(
                  response.getStore().getLoadStream().getRecordsCount()
                      + response.getStore().getLoadStream().getShadowPage().getRecordsCount()
                      + response.getStore().getReadHistories().getPagesList().stream()
                          .mapToInt(HistoryPage::getRecordsCount)
                          .sum());
              return response;
            });
  }

  private CompletableFuture<Response> executeLocally(Request request) {
    return equals(partition.getLeader())
        ? executeRouted(request)
        : createFailure(ErrorCode.NOT_LEADER);
  }

  private CompletableFuture<byte[]> downloadRelease(ByteString release) {
    downloadedReleases.add(release);
    return downloadsFail
        ? createFailure(ErrorCode.NOT_FOUND)
        : CompletableFuture.completedFuture(AccountReleases.getJar(release));
  }
}
