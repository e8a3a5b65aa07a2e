package io.pinlog.server.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.function.Consumer;

/** A request for the worker. Calls are compared by identity. */
final class WorkerCall {
  /** Limits the priority that a client can claim. */
  static final int MAX_AGE_MS = 10_000;

  final Request request;
  final Consumer<Response> callback;
  final long arrivalNanos;

  /** The time, on this node's clock, at which the client began its first attempt. */
  final long originNanos;

  WorkerCall(Request request, Consumer<Response> callback, long arrivalNanos) {
    this.request = request;
    this.callback = callback;
    this.arrivalNanos = arrivalNanos;
    originNanos =
        arrivalNanos - MILLISECONDS.toNanos(Math.clamp(request.getAgeMs(), 0, MAX_AGE_MS));
  }
}
