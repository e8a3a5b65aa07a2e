package io.pinlog.sdk;

import org.jspecify.annotations.Nullable;

/**
 * Does the I/O of a workflow, declared with {@link Effect}. One instance serves many threads, and
 * may block. Static {@link Upcaster} methods of the class convert requests from older releases.
 *
 * @param <Q> the request: a record, or a sealed interface of records
 * @param <R> the result and failure events, which the workflow receives
 */
public interface EffectHandler<Q, R> {
  /** Runs before the first effect. If it throws, that attempt fails and the next one reopens. */
  default void open(Secrets secrets) throws Exception {}

  /** Runs when the worker unloads the release. */
  default void close() throws Exception {}

  /**
   * Runs one attempt, and returns the event for the workflow or null for none. Any exception except
   * {@link NonRetryableException} causes a retry. An effect can also run again after it succeeded,
   * so pass {@link EffectContext#getIdempotencyKey} to the external system.
   */
  @Nullable R runEffect(Q request, EffectContext context) throws Exception;

  /** Returns the event for the workflow after the last attempt has failed, or null for none. */
  @Nullable R createFailureEvent(Q request, String message);
}
