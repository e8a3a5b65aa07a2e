package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.MessageLite;
import io.pinlog.api.v1.ErrorCode;

/** Bounds a response page by item count and by bytes. The first item always fits. */
final class PageLimit {
  private static final int DEFAULT_ITEM_COUNT = 1000;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final int maxItemCount;
  private int itemCount;
  private long sizeBytes;

  /** A {@code requestedCount} of 0 selects the default. */
  PageLimit(int requestedCount) {
    if (requestedCount < 0) {
      throw createRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a non-negative page size, found %d",
          requestedCount);
    }
    maxItemCount = requestedCount == 0 ? DEFAULT_ITEM_COUNT : requestedCount;
  }

  /** Counts {@code item} and returns whether it fits. The page ends at the first that does not. */
  boolean tryAdd(MessageLite item) {
    return tryAddBytes(item.getSerializedSize());
  }

  boolean tryAddBytes(int itemBytes) {
    itemCount++;
    sizeBytes += itemBytes;
    return itemCount == 1 || (itemCount <= maxItemCount && sizeBytes <= MAX_PAGE_BYTES);
  }
}
