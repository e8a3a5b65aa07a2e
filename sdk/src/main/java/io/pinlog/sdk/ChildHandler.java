package io.pinlog.sdk;

import org.jspecify.annotations.Nullable;

/**
 * Implemented by a {@link Logic} that receives the outcome of each of its children, exactly once.
 *
 * @param <E> the events of the logic
 */
public interface ChildHandler<E> {
  /**
   * Returns the event for {@link Logic#applyEvent}, or null for none. Mark its class {@link
   * Internal}. The event is stored, so a replay does not call this method. Neither does a closed
   * workflow. An exception, here or in the event's step, parks the workflow.
   */
  @Nullable E createChildEvent(ChildOutcome outcome);
}
