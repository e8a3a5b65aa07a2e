package io.pinlog.server.dispatch;

import io.pinlog.api.v1.Response;

/** The connection to which responses go. Thread-safe. */
public interface ResponseSink {
  /** Queues {@code response} and charges it to {@link #getBudget} until it is written. */
  void sendResponse(Response response);

  MemoryBudget getBudget();
}
