package io.pinlog.worker.logic;

/**
 * Unwinds a thread whose call of user code returned after the watchdog had abandoned it. Another
 * thread has taken over the work, so this one must end without changing shared state.
 */
public final class CallAbandonedError extends Error {
  CallAbandonedError() {
    super("The call returned after it had been abandoned");
  }
}
