package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.RequestExecutor;
import io.pinlog.client.RetentionClient;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Holds back the cluster's deletions until it is closed, or for a few seconds after this process
 * dies.
 */
final class DeletionPause implements AutoCloseable {
  private static final Duration HOLD_DURATION = Duration.ofSeconds(10);
  private static final long RENEWAL_INTERVAL_MS = 1000;

  private final RetentionClient retention;
  private final String holdId = UUID.randomUUID().toString();
  private final ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor();

  DeletionPause(RequestExecutor executor) {
    retention = new RetentionClient(executor);
    sendHold(HOLD_DURATION);
    var _ =
        renewals.scheduleWithFixedDelay(
            () -> sendHold(HOLD_DURATION),
            RENEWAL_INTERVAL_MS,
            RENEWAL_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    renewals.close();
    sendHold(Duration.ZERO);
  }

  /** A failure only costs the backup another round. */
  private void sendHold(Duration duration) {
    await(retention.holdDeletions(holdId, duration).handle((_, _) -> true));
  }
}
