package io.pinlog.worker;

import io.pinlog.api.Failures;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.concurrent.CompletableFuture;

/** A running worker. */
public final class Worker implements AutoCloseable {
  private final NodeLink link;

  private Worker(NodeLink link) {
    this.link = link;
  }

  /**
   * Returns at once. The worker attaches to its node in the background, and after every failure.
   */
  public static Worker start(WorkerConfig config) {
    NodeLink link =
        new NodeLink(
            config.nodeAddress(),
            new NodeLink.Listener() {
              @Override
              public void onAssignment(Assignment assignment) {}

              @Override
              public CompletableFuture<Response> onRequest(Request request) {
                return CompletableFuture.completedFuture(
                    Failures.createResponse(
                        ErrorCode.INTERNAL,
                        "The worker has no handler for " + request.getOperationCase()));
              }
            });
    link.start();
    return new Worker(link);
  }

  @Override
  public void close() {
    link.close();
  }
}
