package io.pinlog.server.forward;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Merges the equal probes of a node's idle subscriptions, so that the number of requests does not
 * follow the number of subscribers. Thread-safe, and no method blocks.
 *
 * <p>A shared response can precede the probe that joins it, so it must never become a cursor. It
 * loses no wakeup: a subscription either reads, or probes the same log index again.
 */
final class SharedProbes {
  /** {@code waitMs} is included so that no probe retains a closed subscription beyond its wait. */
  private record Key(SlotRange slots, long logIndex, int waitMs, List<Object> authorization) {}

  private final Map<Key, CompletableFuture<Response>> pendingProbes = new ConcurrentHashMap<>();

  /** Joins an equal pending probe, or sends {@code request} with the caller's {@code executor}. */
  CompletableFuture<Response> executeProbe(RequestExecutor executor, Request request) {
    ReadChangesRequest read = request.getStoreQuery().getReadChanges();
    SlotRange slots = read.getCursor().getSlots();
    // Each caller probes the first partition itself, so that a revocation ends its subscriptions.
    // After the refusal of another caller's probe, a subscription reads with its own rights.
    List<Object> authorization =
        slots.getStart() == 0 ? List.of(executor, read.getStreamTypesList()) : List.of();
    Key key = new Key(slots, read.getCursor().getLowIndex(), read.getWaitMs(), authorization);
    CompletableFuture<Response> result = new CompletableFuture<>();
    CompletableFuture<Response> pending = pendingProbes.putIfAbsent(key, result);
    if (pending != null) {
      return pending;
    }
    var _ =
        CompletableFuture.completedFuture(request)
            .thenCompose(executor::execute)
            .whenComplete(
                (response, error) -> {
                  // The removal comes first, so that the next probe does not get this response.
                  pendingProbes.remove(key);
                  if (error == null) {
                    result.complete(response);
                  } else {
                    result.completeExceptionally(error);
                  }
                });
    return result;
  }
}
