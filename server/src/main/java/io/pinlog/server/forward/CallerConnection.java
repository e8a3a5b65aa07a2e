package io.pinlog.server.forward;

import io.pinlog.api.v1.Request;
import java.util.function.BooleanSupplier;

/**
 * The connection or call on which a forwarded request arrived. A caller closes it when it gives up.
 *
 * @param isClosed thread-safe; also true for a half-closed connection, whose caller may still wait
 * @param idleMs the time from the connection's previous response until the request's arrival
 */
public record CallerConnection(BooleanSupplier isClosed, int idleMs) {
  /** Tells the leader if the caller may have retried elsewhere, and since when. */
  void decorateAttempt(Request.Builder attempt) {
    if (isClosed.getAsBoolean()) {
      attempt.setCallerDisconnected(true).setMaxDelayMs(Math.max(attempt.getMaxDelayMs(), idleMs));
    }
  }
}
