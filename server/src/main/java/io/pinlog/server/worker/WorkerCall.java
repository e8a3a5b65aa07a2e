package io.pinlog.server.worker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request for the worker. One thread at a time owns a call. Compared by identity. */
final class WorkerCall {
  /** Limits the priority that a client can claim. */
  static final int MAX_AGE_MS = 10_000;

  final boolean isWorkflow;
  final boolean hasSlot;
  final int slot;
  final int groupId;
  final int byteCount;
  final long arrivalNanos;

  /** The time, on this node's clock, at which the client began its first attempt. */
  final long originNanos;

  private final Consumer<Response> callback;
  private @Nullable Request request;
  private @Nullable ByteBuf serializedRequest;

  WorkerCall(Request request, Consumer<Response> callback, long arrivalNanos) {
    this.request = request;
    this.callback = callback;
    this.arrivalNanos = arrivalNanos;
    isWorkflow = request.hasWorkflow();
    hasSlot = request.hasSlot();
    slot = request.getSlot();
    groupId = request.getGroupId();
    byteCount = request.getSerializedSize();
    originNanos =
        arrivalNanos - MILLISECONDS.toNanos(Math.clamp(request.getAgeMs(), 0, MAX_AGE_MS));
  }

  /** A backlog on the heap would be copied by each collection, and make the heap grow. */
  void moveOffHeap() {
    serializedRequest =
        ByteBufAllocator.DEFAULT.directBuffer(byteCount).writeBytes(takeRequest().toByteArray());
  }

  /** Returns the request, which the call then no longer retains. */
  Request takeRequest() {
    try {
      return serializedRequest == null
          ? requireNonNull(request)
          : Request.parseFrom(ByteBufUtil.getBytes(serializedRequest));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Cannot parse a request that this process serialized", e);
    } finally {
      releaseRequest();
    }
  }

  /** Must be called exactly once. */
  void sendResponse(Response response) {
    releaseRequest();
    callback.accept(response);
  }

  private void releaseRequest() {
    request = null;
    if (serializedRequest != null) {
      serializedRequest.release();
      serializedRequest = null;
    }
  }
}
