package io.pinlog.sdk;

/** Describes one attempt of an effect. */
public interface EffectContext extends Secrets {
  String getStreamId();

  /** Returns a key that is unique to the effect, and the same for every attempt on any node. */
  String getIdempotencyKey();

  /** Returns the attempt number, from 1. It restarts when another worker takes the stream over. */
  int getAttempt();
}
