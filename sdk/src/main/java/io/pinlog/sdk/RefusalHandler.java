package io.pinlog.sdk;

import org.jspecify.annotations.Nullable;

/**
 * Implemented by a {@link Logic} that receives the final refusals of its signals as events, for
 * example to refund a transfer.
 *
 * @param <E> the events of the logic
 */
public interface RefusalHandler<E> {
  /**
   * Returns the event for {@link Logic#applyEvent}, or null for none. Mark its class {@link
   * Internal}. The event is stored, so a replay does not call this method. Neither does a closed
   * workflow. An exception parks the workflow.
   */
  @Nullable E createRefusalEvent(SignalRefusal refusal);
}
