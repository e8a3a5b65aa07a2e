package io.pinlog.core.step;

/**
 * What each client may have outstanding for one slot. It follows the largest backlog of a stream,
 * so that the clients of a flooded stream keep the excess, however many they are. In the node, it
 * would fill the admission queue and lengthen every garbage collection.
 */
public final class SlotCredit {
  /** The credit of a node without a backlog. It bounds the first burst of each client. */
  public static final long IDLE_BYTES = 256 << 10;

  /** Two rounds of one stream: one in the worker, and the next. */
  static final long TARGET_BACKLOG_BYTES = 6 << 20;

  private static final long MIN_BYTES = 64 << 10;
  private static final double MAX_FACTOR = 2;

  /** The credit also covers the requests that are in the network, or in a slow client. */
  private static final int BACKLOG_FACTOR = 4;

  /** A paced or distant client sends in bursts, between which its stream has no backlog. */
  private static final int DECAY_DIVISOR = 16;

  private SlotCredit() {}

  /** Called periodically. {@code backlogBytes} is the largest since the previous call. */
  public static long computeNextBytes(long creditBytes, long backlogBytes) {
    // The root damps the loop, because a backlog follows the credit with a delay.
    double factor =
        Math.min(MAX_FACTOR, Math.sqrt((double) TARGET_BACKLOG_BYTES / Math.max(1, backlogBytes)));
    long usefulBytes =
        Math.max(BACKLOG_FACTOR * backlogBytes, creditBytes - creditBytes / DECAY_DIVISOR);
    return Math.clamp(
        Math.round(factor * creditBytes),
        MIN_BYTES,
        Math.clamp(usefulBytes, IDLE_BYTES, TARGET_BACKLOG_BYTES));
  }
}
