package io.pinlog.sdk;

import java.util.Map;

/** Describes one attempt of an effect. */
public interface EffectContext extends Secrets {
  String getStreamId();

  /**
   * Returns a key that is the same for every attempt on any node. It is unique to the effect or, if
   * that has one, to its business key.
   */
  String getIdempotencyKey();

  /** Returns the attempt number, from 1. It restarts when another worker takes the stream over. */
  int getAttempt();

  /**
   * Returns the HTTP headers {@code traceparent} and {@code tracestate} that continue this
   * attempt's trace in another service. The map is empty if the effect is not traced.
   */
  default Map<String, String> getTraceHeaders() {
    return Map.of();
  }
}
