package io.pinlog.cli.cluster;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.local.cluster.Polling;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Waits for a change that the cluster makes in the background, also through retryable failures.
 *
 * @param progressTimeout how long the description of the pending work may stay the same
 */
record StatusPoller(
    ClusterClient cluster, Consumer<String> progressListener, Duration progressTimeout) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration POLL_INTERVAL_PER_NODE = Duration.ofMillis(2);

  /** Repeats {@code request}, which must be idempotent, while it fails with {@code UNAVAILABLE}. */
  <T> T retryRequest(Supplier<CompletableFuture<T>> request) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return Futures.await(request.get());
      } catch (PinlogException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE
            || System.nanoTime() - startNanos >= progressTimeout.toNanos()) {
          throw e;
        }
        progressListener.accept(
            "Waiting for the cluster to answer: " + e.getFailure().getMessage());
      }
      Polling.sleepFor(POLL_INTERVAL);
    }
  }

  /** Returns the first status for which {@code pendingWork} describes nothing. */
  ClusterStatus waitUntilDone(Function<ClusterStatus, Optional<String>> pendingWork) {
    return waitUntilDone(pendingWork, "The cluster keeps trying; see `pinlog cluster status`");
  }

  /** {@code timeoutAdvice} ends the error message of a timeout. */
  ClusterStatus waitUntilDone(
      Function<ClusterStatus, Optional<String>> pendingWork, String timeoutAdvice) {
    String lastDescription = "";
    long progressNanos = System.nanoTime();
    while (true) {
      ClusterStatus status = ClusterStatus.getDefaultInstance();
      String description;
      String cause = "";
      try {
        status = Futures.await(cluster.getStatus());
        Optional<String> pending = pendingWork.apply(status);
        if (pending.isEmpty()) {
          return status;
        }
        description = pending.get();
      } catch (PinlogException e) {
        if (!e.isRetryable()) {
          throw e;
        }
        // The message changes between attempts, which is no progress.
        description = "the cluster to answer";
        cause = ": " + e.getFailure().getMessage();
      }
      if (!description.equals(lastDescription)) {
        lastDescription = description;
        progressNanos = System.nanoTime();
        progressListener.accept("Waiting for " + description + cause);
      } else if (System.nanoTime() - progressNanos > progressTimeout.toNanos()) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Waited %d s for %s%s. %s"
                .formatted(progressTimeout.toSeconds(), description, cause, timeoutAdvice));
      }
      Polling.sleepFor(
          POLL_INTERVAL.plus(POLL_INTERVAL_PER_NODE.multipliedBy(status.getNodesCount())));
    }
  }
}
