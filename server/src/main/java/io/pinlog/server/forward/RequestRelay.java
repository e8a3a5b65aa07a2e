package io.pinlog.server.forward;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Identity;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.security.AccessControl;
import java.util.concurrent.CompletableFuture;

/** Forwards the requests of a client that cannot reach a leader. Thread-safe and non-blocking. */
public final class RequestRelay {
  private final PinlogClient client;
  private final AccessControl access;
  private final PauseDetector pauses;

  public RequestRelay(PinlogClient client, AccessControl access, PauseDetector pauses) {
    this.pauses = pauses;
    this.client = client;
    this.access = access;
  }

  /** Uses the rights of {@code caller}. The future never fails: an error is a failure response. */
  public CompletableFuture<Response> relayRequest(Identity caller, Request request) {
    return access
        .restrictExecutor(caller, pauses.wrapExecutor(client::executeWithoutRelay))
        .execute(request)
        .exceptionally(error -> PinlogException.from(error).toResponse());
  }
}
