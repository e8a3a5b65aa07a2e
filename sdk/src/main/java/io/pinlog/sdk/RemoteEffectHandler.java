package io.pinlog.sdk;

import org.jspecify.annotations.Nullable;

/**
 * Declares, with {@link Effect}, an effect that a service outside the cluster runs. The service
 * polls for requests, and completes each with one of the result events.
 *
 * @param <Q> the request: a record, or a sealed interface of records
 * @param <R> the result and failure events, which the workflow receives
 */
public interface RemoteEffectHandler<Q, R> extends EffectHandler<Q, R> {
  /** Never called, and neither is {@link #open}. A release that overrides it is refused. */
  @Override
  default @Nullable R runEffect(Q request, EffectContext context) {
    throw new UnsupportedOperationException("A remote service runs this effect");
  }
}
