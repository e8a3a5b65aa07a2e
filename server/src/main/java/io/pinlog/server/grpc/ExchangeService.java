package io.pinlog.server.grpc;

import com.google.common.collect.Lists;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoop;
import io.pinlog.api.v1.ExchangeServiceGrpc;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ResponseBatch;
import io.pinlog.client.internal.routing.MessageBatcher;
import io.pinlog.server.dispatch.Dispatcher;
import io.pinlog.server.dispatch.ResponseSink;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.limits.StallTimer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves routing clients. An empty request batch is a ping, and gets an empty response batch. */
public final class ExchangeService extends ExchangeServiceGrpc.ExchangeServiceImplBase {
  private static final long MAX_SILENCE_NANOS = 100_000_000;
  private static final int MAX_RESPONSE_DELAY_MS = 50;
  private static final int RESPONSE_OVERHEAD_BYTES = 128;

  private final Dispatcher dispatcher;
  private final MemoryBudget responseBudget;
  private final Supplier<? extends Executor> currentLoop;

  /** {@code currentLoop} returns the event loop on which gRPC is calling the service. */
  public ExchangeService(
      Dispatcher dispatcher,
      MemoryBudget responseBudget,
      Supplier<? extends Executor> currentLoop) {
    this.dispatcher = dispatcher;
    this.responseBudget = responseBudget;
    this.currentLoop = currentLoop;
  }

  @Override
  public StreamObserver<RequestBatch> exchange(StreamObserver<ResponseBatch> responses) {
    return new Session((ServerCallStreamObserver<ResponseBatch>) responses);
  }

  private static long computeCost(List<Response> responses) {
    long costBytes = 0;
    for (Response response : responses) {
      costBytes += (long) response.getSerializedSize() + RESPONSE_OVERHEAD_BYTES;
    }
    return costBytes;
  }

  /** One stream. Except for {@link ResponseSink}, it runs on the connection's event loop. */
  private final class Session implements StreamObserver<RequestBatch>, ResponseSink {
    private final ServerCallStreamObserver<ResponseBatch> stream;
    private final Identity caller = CallAuthenticator.getCaller();
    private final MemoryBudget budget = responseBudget.createShare();
    private final MessageBatcher<Response> batcher;
    private final StallTimer stallTimer;
    private final EventLoop loop = ClientConnections.getChannel().eventLoop();

    /** The pending requests whose responses are in the batcher. */
    private final AtomicInteger queuedCount = new AtomicInteger();

    private @Nullable Future<?> holdTimer;
    private boolean holdExpired;
    private int responseDelayMs;
    private String clusterId = "";
    private List<LedGroup> announcedGroups = List.of();
    private long pendingCount;
    private long lastWriteNanos;
    private boolean readRequested;
    private boolean inputEnded;
    private boolean closed;

    Session(ServerCallStreamObserver<ResponseBatch> stream) {
      this.stream = stream;
      batcher =
          new MessageBatcher<>(
              currentLoop.get(),
              Response::getSerializedSize,
              () -> closed || (stream.isReady() && !holdResponses()),
              this::writeBatch);
      stallTimer =
          new StallTimer(
              loop,
              budget::isScarce,
              error -> {
                discardResponses();
                stream.onError(GrpcErrors.convertError(error));
              });
      stream.disableAutoRequest();
      stream.setOnReadyHandler(
          () -> {
            stallTimer.stopTimer();
            batcher.scheduleFlush();
            requestNextBatch();
          });
      stream.setOnCancelHandler(this::discardResponses);
      UploadTracer.setProgressListener(
          () -> {
            if (!closed && stream.isReady()) {
              sendMessage(List.of());
            }
          });
      requestNextBatch();
    }

    @Override
    public void onNext(RequestBatch batch) {
      if (closed || !checkCluster(batch.getClusterId())) {
        return;
      }
      readRequested = false;
      responseDelayMs = Math.clamp(batch.getResponseDelayMs(), 0, MAX_RESPONSE_DELAY_MS);
      if (pendingCount == 0) {
        lastWriteNanos = System.nanoTime();
      }
      pendingCount += batch.getRequestsCount();
      if (batch.getRequestsCount() > 0) {
        dispatcher.dispatchBatch(caller, batch, this);
      }
      // A ping may be queued behind many requests. If the stream is not ready, a message is on its
      // way.
      if ((batch.getRequestsCount() == 0
              || System.nanoTime() - lastWriteNanos > MAX_SILENCE_NANOS
              || !announcedGroups.equals(dispatcher.getLedGroups()))
          && stream.isReady()) {
        sendMessage(List.of());
      }
      requestNextBatch();
    }

    @Override
    public void onError(Throwable error) {
      discardResponses();
    }

    @Override
    public void onCompleted() {
      inputEnded = true;
      completeIfDrained();
    }

    @Override
    public void sendResponses(List<Response> responses) {
      budget.chargeBytes(computeCost(responses));
      queuedCount.addAndGet(responses.size());
      batcher.addItems(responses);
    }

    @Override
    public MemoryBudget getBudget() {
      return budget;
    }

    /** Ends the stream, and returns false, if the client expects another cluster. */
    private boolean checkCluster(String expectedId) {
      if (clusterId.isEmpty()) {
        clusterId = dispatcher.getClusterId();
      }
      if (expectedId.isEmpty() || clusterId.isEmpty() || expectedId.equals(clusterId)) {
        return true;
      }
      discardResponses();
      String message = "Expected cluster %.100s, found cluster %s".formatted(expectedId, clusterId);
      stream.onError(Status.FAILED_PRECONDITION.withDescription(message).asException());
      return false;
    }

    /** Returns whether the queued responses wait for the others, and limits that wait. */
    private boolean holdResponses() {
      if (responseDelayMs == 0 || holdExpired || queuedCount.get() >= pendingCount) {
        return false;
      }
      if (holdTimer == null) {
        holdTimer =
            loop.schedule(
                () -> {
                  holdExpired = true;
                  batcher.scheduleFlush();
                },
                responseDelayMs,
                TimeUnit.MILLISECONDS);
      }
      return true;
    }

    private void writeBatch(List<Response> responses) {
      if (queuedCount.addAndGet(-responses.size()) == 0 && holdTimer != null) {
        holdTimer.cancel(false);
        holdTimer = null;
        holdExpired = false;
      }
      budget.releaseBytes(computeCost(responses));
      pendingCount -= responses.size();
      if (!closed) {
        sendMessage(responses);
        requestNextBatch();
        completeIfDrained();
      }
    }

    private void sendMessage(List<Response> responses) {
      lastWriteNanos = System.nanoTime();
      stream.onNext(
          ResponseBatch.newBuilder()
              .addAllNewlyLedGroupIds(takeNewlyLedGroupIds())
              .setBatchIntervalMs(dispatcher.getBatchIntervalMs())
              .addAllResponses(responses)
              .setNodeTimeNanos(lastWriteNanos)
              .setCreditBytes(dispatcher.computeCreditBytes())
              .setSlotCreditBytes(dispatcher.getSlotCreditBytes())
              .build());
      if (!stream.isReady()) {
        stallTimer.startTimer();
      }
    }

    private List<Integer> takeNewlyLedGroupIds() {
      List<LedGroup> previous = announcedGroups;
      announcedGroups = dispatcher.getLedGroups();
      if (announcedGroups.equals(previous)) {
        return List.of();
      }
      List<Integer> groupIds =
          new ArrayList<>(Lists.transform(announcedGroups, LedGroup::getGroupId));
      groupIds.removeAll(Lists.transform(previous, LedGroup::getGroupId));
      return groupIds;
    }

    /** A client that does not read its responses is not read from either. */
    private void requestNextBatch() {
      if (!readRequested && !closed && (stream.isReady() || !budget.isOwnLimitReached())) {
        readRequested = true;
        stream.request(1);
      }
    }

    private void completeIfDrained() {
      if (inputEnded && pendingCount == 0 && !closed) {
        stallTimer.stopTimer();
        closed = true;
        stream.onCompleted();
      }
    }

    private void discardResponses() {
      stallTimer.stopTimer();
      closed = true;
      batcher.scheduleFlush();
    }
  }
}
