package io.pinlog.server.dispatch;

import io.pinlog.api.v1.Response;
import io.pinlog.server.limits.MemoryBudget;
import java.util.List;

/** The connection to which responses go. Thread-safe. */
public interface ResponseSink {
  /** Queues {@code responses} and charges them to {@link #getBudget} until they are written. */
  void sendResponses(List<Response> responses);

  MemoryBudget getBudget();
}
