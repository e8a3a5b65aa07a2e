package io.pinlog.simulator.load;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ResponseBatch;
import io.pinlog.simulator.kernel.Scheduler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A client's connection to one node. It carries one Exchange stream, in order. */
final class ModelChannel extends ManagedChannel {
  private static final long LATENCY_MS = 1;

  private final Scheduler scheduler;
  private final ModelNode node;
  private final ResponseBatch.Builder responses = ResponseBatch.newBuilder();
  private ClientCall.Listener<ResponseBatch> listener = new ClientCall.Listener<>() {};
  private boolean flushRequested;
  private boolean closed;

  ModelChannel(Scheduler scheduler, ModelNode node) {
    this.scheduler = scheduler;
    this.node = node;
  }

  /** An empty batch answers a ping. */
  void requestFlush() {
    flushRequested = true;
  }

  void addResponse(long callId, Response response) {
    responses.addResponses(response.toBuilder().setCallId(callId));
    requestFlush();
  }

  void flushResponses(long creditBytes) {
    if (flushRequested) {
      flushRequested = false;
      ResponseBatch batch = responses.setCreditBytes(creditBytes).build();
      responses.clear();
      scheduler.scheduleTask(LATENCY_MS, () -> listener.onMessage(batch));
    }
  }

  void resetConnection() {
    if (!closed) {
      closed = true;
      scheduler.scheduleTask(
          LATENCY_MS, () -> listener.onClose(Status.UNAVAILABLE, new Metadata()));
    }
  }

  @Override
  @SuppressWarnings("unchecked") // The router calls only Exchange.
  public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
    return (ClientCall<Q, R>) new ExchangeCall();
  }

  @Override
  public String authority() {
    return node.address;
  }

  @Override
  public ManagedChannel shutdown() {
    closed = true;
    return this;
  }

  @Override
  public ManagedChannel shutdownNow() {
    return shutdown();
  }

  @Override
  public boolean isShutdown() {
    return closed;
  }

  @Override
  public boolean isTerminated() {
    return closed;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return closed;
  }

  private final class ExchangeCall extends ClientCall<RequestBatch, ResponseBatch> {
    @Override
    public void start(Listener<ResponseBatch> responseListener, Metadata headers) {
      listener = responseListener;
    }

    @Override
    public void sendMessage(RequestBatch batch) {
      if (!closed) {
        scheduler.scheduleTask(LATENCY_MS, () -> node.receiveBatch(ModelChannel.this, batch));
      }
    }

    @Override
    public void request(int messageCount) {}

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {}

    @Override
    public void halfClose() {}
  }
}
