package io.pinlog.api;

import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Delivers requests to their targets. Implementations are thread-safe and do not block. */
@FunctionalInterface
public interface RequestExecutor {
  /**
   * Executes one request; a failure completes the future with a {@link PinlogException}. Concurrent
   * requests may execute in any order, and a request may execute more than once. The future may
   * complete on an I/O thread, so callbacks must not block.
   */
  CompletableFuture<Response> execute(Request request);

  /**
   * Sends {@code request} once to the node at {@code address}. An executor that cannot select a
   * node delivers it to its target instead.
   */
  default CompletableFuture<Response> executeOnNode(String address, Request request) {
    return execute(request);
  }

  /**
   * Executes the request of each variant, and returns their results in order. A client relays many
   * of them through other nodes, and so needs no connection to every leader.
   */
  default List<CompletableFuture<Response>> executeAll(FanOutRequest fanOut) {
    return FanOuts.listRequests(fanOut).stream().map(this::execute).toList();
  }
}
