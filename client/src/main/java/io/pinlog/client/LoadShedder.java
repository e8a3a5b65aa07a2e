package io.pinlog.client;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;

/**
 * Decides when a connection refuses writes itself. An overloaded node answers some requests at
 * once, which shows how far it has read. Sending far beyond that point would only delay the
 * refusals, and take CPU time from the requests that the node accepts.
 */
final class LoadShedder {
  static final int MAX_UNREAD_CALLS = 2048;
  static final long OVERLOAD_EXPIRY_NANOS = 50_000_000;

  private long highestAnsweredCallId;
  private boolean overloaded;
  private long overloadNanos;

  void recordResponse(Response response, long nowNanos) {
    highestAnsweredCallId = Math.max(highestAnsweredCallId, response.getCallId());
    if (response.getFailure().getCode() == ErrorCode.OVERLOADED) {
      overloaded = true;
      overloadNanos = nowNanos;
    }
  }

  boolean isRefused(Request request, long lastSentCallId, long nowNanos) {
    return overloaded
        && nowNanos - overloadNanos < OVERLOAD_EXPIRY_NANOS
        && lastSentCallId - highestAnsweredCallId >= MAX_UNREAD_CALLS
        && (request.getStoreCommand().hasAppend() || request.getWorkflow().hasSignal());
  }
}
