package io.pinlog.server.forward;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreQuery;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Gives the queries of subscribers timeouts that outlast only a failover. A node that has lost its
 * peers then reports that within seconds, and its clients move to another.
 *
 * @param timedExecutor executes a request with the given timeout
 */
record ReaderExecutor(
    RequestExecutor executor,
    BiFunction<Request, Duration, CompletableFuture<Response>> timedExecutor)
    implements RequestExecutor {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  /** A page can have megabytes, and shares its link with those of other partitions. */
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration WAIT_MARGIN = Duration.ofSeconds(1);

  /**
   * With WAIT_MARGIN and the PROBE_TIMEOUT of the repeated probe, this stays 1 s below
   * PAGE_TIMEOUT, because a leader that has lost its peers can answer for that much longer.
   */
  private static final int MAX_PROBE_WAIT_MS = 3_000;

  @Override
  public CompletableFuture<Response> execute(Request request) {
    if (!request.hasStoreQuery()) {
      return executor.execute(request);
    }
    StoreQuery query = request.getStoreQuery();
    if (query.getReadChanges().getSkipsToLatest()) {
      // A subscription itself repeats a failed probe without its wait.
      int probeWaitMs = Math.min(query.getReadChanges().getWaitMs(), MAX_PROBE_WAIT_MS);
      Request.Builder probe = request.toBuilder();
      probe.getStoreQueryBuilder().getReadChangesBuilder().setWaitMs(probeWaitMs);
      return timedExecutor.apply(
          probe.build(), probeWaitMs > 0 ? WAIT_MARGIN.plusMillis(probeWaitMs) : PROBE_TIMEOUT);
    }
    int waitMs =
        Math.max(query.getReadStream().getWaitMs(), query.getConsumerGroup().getProbeWaitMs());
    if (waitMs <= 0) {
      return timedExecutor.apply(
          request, query.hasReadChanges() || query.hasReadStream() ? PAGE_TIMEOUT : PROBE_TIMEOUT);
    }
    // A new leader waits again from the start, so only a query without a wait proves an outage.
    return timedExecutor
        .apply(request, WAIT_MARGIN.plusMillis(waitMs))
        .exceptionallyCompose(
            error ->
                PinlogException.from(error).isRetryable()
                    ? execute(removeWait(request))
                    : CompletableFuture.failedFuture(error));
  }

  @Override
  public List<CompletableFuture<Response>> executeAll(FanOutRequest fanOut) {
    return executor.executeAll(fanOut);
  }

  private static Request removeWait(Request request) {
    Request.Builder immediate = request.toBuilder();
    if (request.getStoreQuery().hasReadStream()) {
      immediate.getStoreQueryBuilder().getReadStreamBuilder().clearWaitMs();
    } else {
      immediate.getStoreQueryBuilder().getConsumerGroupBuilder().setProbeWaitMs(0);
    }
    return immediate.build();
  }
}
