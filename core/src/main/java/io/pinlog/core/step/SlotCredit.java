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

  private SlotCredit() {}

  /** Called periodically. {@code backlogBytes} is the largest since the previous call. */
  public static long computeNextBytes(long creditBytes, long backlogBytes) {
    // The root damps the loop, because a backlog follows the credit with a delay.
    double factor =
        Math.min(MAX_FACTOR, Math.sqrt((double) TARGET_BACKLOG_BYTES / Math.max(1, backlogBytes)));
    return Math.clamp(
        Math.round(factor * creditBytes),
        MIN_BYTES,
        Math.clamp(2 * backlogBytes, IDLE_BYTES, TARGET_BACKLOG_BYTES));
  }
}
