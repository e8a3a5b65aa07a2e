package io.pinlog.server.limits;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Counts buffered bytes against a limit. Callers check {@link #isExhausted} before they charge, so
 * a message larger than the whole limit is still admitted when nothing else is buffered.
 */
public final class MemoryBudget {
  public static final String DROPPED_REASON = "RESPONSE_DROPPED";

  private static final int SMALL_RESPONSE_BYTES = 4096;

  private final long limitBytes;
  private final @Nullable MemoryBudget parent;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long limitBytes) {
    this(limitBytes, null);
  }

  private MemoryBudget(long limitBytes, @Nullable MemoryBudget parent) {
    this.limitBytes = limitBytes;
    this.parent = parent;
  }

  public static long computeRequestCost(long serializedBytes) {
    return serializedBytes + Protocol.computeRequestCost(0);
  }

  /** Returns a budget for one client, which can use a quarter of what the other clients leave. */
  public MemoryBudget createShare() {
    return new MemoryBudget(limitBytes / 4, this);
  }

  public boolean isExhausted() {
    return isOwnLimitReached() || (parent != null && parent.isExhausted());
  }

  /** Returns whether over half of the node's budget is in use. */
  public boolean isScarce() {
    return parent == null ? usedBytes.get() > limitBytes / 2 : parent.isScarce();
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public boolean isOwnLimitReached() {
    long ownBytes = usedBytes.get();
    long otherBytes = parent == null ? 0 : parent.usedBytes.get() - ownBytes;
    return ownBytes > 0 && ownBytes >= limitBytes - otherBytes / 4;
  }

  public boolean hasRoomForResponse(long responseBytes) {
    return responseBytes <= SMALL_RESPONSE_BYTES || !isExhausted();
  }

  /** Refuses a large response while the budget is exhausted. The request is safe to repeat. */
  public void checkResponseFits(long responseBytes) {
    if (!hasRoomForResponse(responseBytes)) {
      throw new PinlogException(
          Failure.newBuilder()
              .setCode(ErrorCode.UNAVAILABLE)
              .setReason(DROPPED_REASON)
              .setMessage("The node dropped the response because its buffer is full")
              .build());
    }
  }

  public void chargeBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
    if (parent != null) {
      parent.chargeBytes(byteCount);
    }
  }

  public void releaseBytes(long byteCount) {
    chargeBytes(-byteCount);
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }
}
