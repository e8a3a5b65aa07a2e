package io.pinlog.client.internal.routing;

/**
 * Limits the rate of a client's messages over all of its connections. In a large cluster, each
 * connection has too few calls for batches to form, and both sides would spend most of their CPU
 * time on packets (journal/many-connections.md). Thread-safe.
 */
public final class MessagePacer {
  public static final int DEFAULT_MESSAGE_RATE = 6_000;

  static final long WINDOW_NANOS = 250_000_000;
  static final int MAX_INTERVAL_MS = 200;

  /** A shorter interval would only replace the one that the nodes request. */
  private static final int MIN_INTERVAL_MS = 8;

  private final int messageRate;
  private long windowStartNanos;
  private long windowCallCount;
  private int windowConnectionCount;
  private volatile int intervalMs;

  /** {@code messageRate} is per second. */
  public MessagePacer(int messageRate, long nowNanos) {
    this.messageRate = messageRate;
    this.windowStartNanos = nowNanos;
  }

  /** Returns the least time between two batches of one connection, or 0. */
  int getIntervalMs() {
    return intervalMs;
  }

  /** {@code previousNanos} is the time of the previous batch on the same connection. */
  synchronized void recordBatch(int callCount, long previousNanos, long nowNanos) {
    long durationNanos = nowNanos - windowStartNanos;
    if (durationNanos >= WINDOW_NANOS) {
      intervalMs = computeIntervalMs(durationNanos / 1e9);
      windowStartNanos = nowNanos;
      windowCallCount = 0;
      windowConnectionCount = 0;
    }
    windowCallCount += callCount;
    if (previousNanos - windowStartNanos < 0) {
      windowConnectionCount++;
    }
  }

  /** A connection's messages are apart by the interval, plus at most the wait for its next call. */
  private int computeIntervalMs(double windowSeconds) {
    double secondsPerCall = windowSeconds / Math.max(1, windowCallCount);
    double idealMs = 1e3 * windowConnectionCount * (1.0 / messageRate - secondsPerCall);
    return idealMs < MIN_INTERVAL_MS ? 0 : (int) Math.min(idealMs, MAX_INTERVAL_MS);
  }
}
