package io.pinlog.client;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides when a connection refuses writes itself, before they enter any queue. An overloaded node
 * answers some requests at once, which shows how far it has read. Queueing far beyond that point
 * would only delay the refusals, and take CPU time from the requests that the node accepts.
 *
 * <p>The limit of unread calls grows with the time since the node's last refusal, because lifting
 * it at once would fill the queues again. The {@code record} methods belong to the connection's
 * event loop; the others are thread-safe.
 */
final class LoadShedder {
  static final int MIN_UNREAD_LIMIT = 2048;
  static final long NANOS_PER_ADDED_CALL = 500_000;
  static final long OVERLOAD_EXPIRY_NANOS = 30_000_000_000L;

  private final AtomicInteger unsentCount = new AtomicInteger();
  private volatile long lastSentCallId;
  private volatile long highestAnsweredCallId;
  private volatile boolean overloaded;
  private volatile long overloadNanos;

  boolean isRefused(Request request, long nowNanos) {
    if (!overloaded) {
      return false;
    }

    long elapsedNanos = nowNanos - overloadNanos;
    return elapsedNanos < OVERLOAD_EXPIRY_NANOS
        && unsentCount.get() + lastSentCallId - highestAnsweredCallId
            >= MIN_UNREAD_LIMIT + elapsedNanos / NANOS_PER_ADDED_CALL
        && isWrite(request);
  }

  void addUnsentCalls(int delta) {
    unsentCount.addAndGet(delta);
  }

  void recordSentCalls(long lastCallId) {
    lastSentCallId = lastCallId;
  }

  void recordResponses(List<Response> responses) {
    long highestCallId = highestAnsweredCallId;
    for (Response response : responses) {
      highestCallId = Math.max(highestCallId, response.getCallId());
    }

    highestAnsweredCallId = highestCallId;
  }

  /** Other requests have their own limits, whose refusals say nothing about writes. */
  void recordResult(Request request, Response response, long nowNanos) {
    if (response.getFailure().getCode() == ErrorCode.OVERLOADED && isWrite(request)) {
      overloadNanos = nowNanos;
      overloaded = true;
    }
  }

  /** The calls sent so far may never be answered, so they no longer count as unread. */
  void recordConnectionFailure() {
    highestAnsweredCallId = lastSentCallId;
  }

  private static boolean isWrite(Request request) {
    return request.getStoreCommand().hasAppend() || request.getWorkflow().hasSignal();
  }
}
