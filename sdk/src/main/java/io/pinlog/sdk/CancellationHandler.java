package io.pinlog.sdk;

/**
 * Implemented by a {@link Logic} that can be asked to cancel. It compensates, and then calls {@link
 * Context#completeWorkflow}. The first accepted request ends the retries of the earlier effects.
 *
 * @param <E> the events of the logic
 */
public interface CancellationHandler<E> {
  /**
   * Returns the event for {@link Logic#applyEvent}, which may decline the request with {@link
   * Context#rejectSignal}. Mark its class {@link Internal}. The event is stored, so a replay does
   * not call this method.
   */
  E createCancellationEvent(String reason);
}
