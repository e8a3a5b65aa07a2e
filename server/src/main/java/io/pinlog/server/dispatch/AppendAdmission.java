package io.pinlog.server.dispatch;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.Request;
import io.pinlog.server.limits.MemoryBudget;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds a node's pending appends, and so their latency, fairly between slots. A slot may use a
 * fraction of the free space, which a flood on a few streams therefore cannot fill. A slot without
 * pending appends is never refused. Other requests pass. Thread-safe.
 */
final class AppendAdmission {
  /** About 20,000 small appends. A longer queue would add latency and no throughput. */
  static final int LIMIT_BYTES = 32 << 20;

  private static final int FREE_SPACE_DIVISOR = 8;

  private final AtomicIntegerArray bytesBySlot = new AtomicIntegerArray(Slots.COUNT);
  private final AtomicLong totalBytes = new AtomicLong();

  /** {@code request} need not be valid, so that a refusal costs no validation. */
  boolean isRefused(Request request) {
    if (!request.getStoreCommand().hasAppend()) {
      return false;
    }
    int slotBytes = bytesBySlot.get(getSlot(request));
    return slotBytes > 0 && slotBytes >= (LIMIT_BYTES - totalBytes.get()) / FREE_SPACE_DIVISOR;
  }

  long getFreeBytes() {
    return LIMIT_BYTES - totalBytes.get();
  }

  void chargeRequests(List<Request> requests) {
    addCosts(requests, 1);
  }

  void releaseRequests(List<Request> requests) {
    addCosts(requests, -1);
  }

  private void addCosts(List<Request> requests, int sign) {
    long sumBytes = 0;
    for (Request request : requests) {
      if (request.getStoreCommand().hasAppend()) {
        int costBytes = sign * (int) MemoryBudget.computeRequestCost(request.getSerializedSize());
        bytesBySlot.addAndGet(getSlot(request), costBytes);
        sumBytes += costBytes;
      }
    }
    totalBytes.addAndGet(sumBytes);
  }

  /** Appends that target a group instead of a slot share slot 0. */
  private static int getSlot(Request request) {
    return Math.floorMod(request.getSlot(), Slots.COUNT);
  }
}
