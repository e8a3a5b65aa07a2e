package io.pinlog.server.backup;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Divides a node's cores and heap among its running transfers, so that few partitions can still
 * hash and transfer several pieces at a time. Thread-safe.
 */
final class PieceWindow {
  /** A transfer holds several copies of a piece. */
  static final long HEAP_BYTES_PER_TRANSFER = 128 << 20;

  private static final int MAX_SIZE = 4;

  private final long totalSize;
  private final AtomicInteger transferCount = new AtomicInteger();

  PieceWindow(long heapBytes) {
    totalSize =
        Math.min(heapBytes / HEAP_BYTES_PER_TRANSFER, Runtime.getRuntime().availableProcessors());
  }

  void startTransfer() {
    transferCount.incrementAndGet();
  }

  void endTransfer() {
    transferCount.decrementAndGet();
  }

  int getTransferCount() {
    return transferCount.get();
  }

  /** Returns how many pieces a running transfer may have in flight while it handles another. */
  int getSize() {
    return Math.clamp(Math.ceilDiv(totalSize, transferCount.get()), 1, MAX_SIZE);
  }
}
