package io.pinlog.local.load;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.client.Subscription;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Scans the streams whose ID has a given prefix, through a subscription to their type. */
public final class SubscriptionScanner implements HistoryAudit.ChangeScanner {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);

  private final RequestExecutor executor;
  private final String streamIdPrefix;

  /** {@code streamIdPrefix} starts with {@code TYPE/}. */
  public SubscriptionScanner(RequestExecutor executor, String streamIdPrefix) {
    this.executor = executor;
    this.streamIdPrefix = streamIdPrefix;
  }

  @Override
  public void scanChanges(Consumer<List<StreamChange>> pageConsumer) {
    Subscription subscription =
        Subscription.open(executor, List.of(StreamIds.getType(streamIdPrefix)));
    try {
      while (!subscription.isCaughtUp()) {
        pageConsumer.accept(
            subscription.pollChanges(POLL_TIMEOUT).stream()
                .filter(change -> change.getStreamId().startsWith(streamIdPrefix))
                .toList());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while scanning " + streamIdPrefix, e);
    }
  }
}
