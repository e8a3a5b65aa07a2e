package io.pinlog.server.dispatch;

import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.client.internal.routing.Router;
import io.pinlog.server.limits.MemoryBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Lets the retries of a forwarded signal wait for its pending attempt. At the end of the queue, a
 * retry would time out like that attempt, and its duplicate append would make the worker discard
 * the stream's state (journal/http-retries.md). Thread-safe.
 *
 * @param <C> a call to the worker
 */
final class PendingSignals<C> {
  /** Like the store, this ignores the payload's data. */
  private record Key(
      String streamId, String requestId, String payloadType, String caller, boolean hasWait) {}

  private record Retry<C>(C call, Consumer<Response> callback, long costBytes) {}

  private final MemoryBudget budget;
  private final Consumer<List<C>> dispatcher;
  private final Map<Key, List<Retry<C>>> retriesByKey = new HashMap<>();

  /** {@code dispatcher} gets the retries that need an execution of their own. */
  PendingSignals(MemoryBudget budget, Consumer<List<C>> dispatcher) {
    this.budget = budget;
    this.dispatcher = dispatcher;
  }

  /** The Java client resumes its pending attempt itself. */
  static boolean canJoin(Request request) {
    return request.getForwarded()
        && request.getWorkflow().hasSignal()
        && !request.getWorkflow().getSignal().hasDeliveryId();
  }

  /**
   * Returns the call to dispatch, unless {@code request} has joined a pending one. Unless {@code
   * callFactory} throws, {@code callback} runs once.
   */
  Optional<C> admitAttempt(
      Request request, Consumer<Response> callback, Function<Consumer<Response>, C> callFactory) {
    SignalRequest signal = request.getWorkflow().getSignal();
    Key key =
        new Key(
            signal.getStreamId(),
            signal.getRequestId(),
            signal.getPayload().getType(),
            signal.getCaller(),
            signal.getWaitMs() > 0);
    List<Retry<C>> ownRetries = new ArrayList<>();
    C call =
        callFactory.apply(
            response -> {
              boolean wasFirst = removeKey(key, ownRetries);
              callback.accept(response);
              if (wasFirst && !ownRetries.isEmpty()) {
                finishRetries(ownRetries, response);
              }
            });
    synchronized (this) {
      List<Retry<C>> retries = retriesByKey.putIfAbsent(key, ownRetries);
      if (retries == null || budget.isScarce()) {
        return Optional.of(call);
      }
      long costBytes = MemoryBudget.computeRequestCost(request.getSerializedSize());
      budget.chargeBytes(costBytes);
      retries.add(new Retry<>(call, callback, costBytes));
      return Optional.empty();
    }
  }

  @SuppressWarnings("ReferenceEquality") // Every attempt has its own list, and most are empty.
  private synchronized boolean removeKey(Key key, List<Retry<C>> retries) {
    return retriesByKey.get(key) == retries && retriesByKey.remove(key) != null;
  }

  /**
   * A success holds for every attempt. So does a failure that only asks for another one, because
   * the retries have not executed. Any other may be older than a retry, or concern another payload.
   */
  private void finishRetries(List<Retry<C>> retries, Response response) {
    retries.forEach(retry -> budget.releaseBytes(retry.costBytes()));
    if (!response.hasFailure() || Router.isRetried(response.getFailure())) {
      retries.forEach(retry -> retry.callback().accept(response));
    } else {
      dispatcher.accept(retries.stream().map(Retry::call).toList());
    }
  }
}
