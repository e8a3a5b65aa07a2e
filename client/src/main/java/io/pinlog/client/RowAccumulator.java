package io.pinlog.client;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.client.internal.PartitionPages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Collects one page of a projection from one read of each partition. It keeps only the rows that
 * can still be in the page. Each kept key has the share of every added partition.
 */
final class RowAccumulator {
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  /** The page ends with the row that reaches this size. */
  private static final int MAX_PAGE_BYTES = 16 << 20;

  /** The heap that a row needs besides its bytes. */
  private static final int ROW_OVERHEAD_BYTES = 128;

  private static final int WINDOW_GROWTH_FACTOR = 4;

  /** The responses so far, without their rows. */
  final List<ProjectionResponse> statuses = new ArrayList<>();

  final NavigableMap<ByteString, List<ProjectionRow>> sharesByKey = new TreeMap<>(KEY_ORDER);
  private final int maxRowCount;

  /** The rows that each partition is asked for, by its index. */
  private final int[] rowCounts;

  /** Where a count below {@link #maxRowCount} has ended a partition's read, by its index. */
  private final Map<Integer, ByteString> lastKeysByIndex = new HashMap<>();

  /** The partitions whose counts the next attempt raises. */
  private final int raisedPartitionCount;

  /** A later key may lack a share. Null if there may be none. */
  private @Nullable ByteString lastKey;

  private boolean isLimitedByPartitionRowCount;
  private long largestRowBytes;

  RowAccumulator(int maxRowCount, int partitionCount) {
    this(maxRowCount, new int[partitionCount], PartitionPages.MIN_WINDOW_SIZE);
    Arrays.fill(rowCounts, PartitionPages.computeItemCount(maxRowCount, partitionCount));
  }

  private RowAccumulator(int maxRowCount, int[] rowCounts, int raisedPartitionCount) {
    this.maxRowCount = maxRowCount;
    this.rowCounts = rowCounts;
    this.raisedPartitionCount = raisedPartitionCount;
  }

  int getRowCount(int partitionIndex) {
    return rowCounts[partitionIndex];
  }

  /** Returns the index after the partitions to read next. Small rows allow more of them. */
  int computeWindowEnd(int startIndex) {
    long remainingBytes = PartitionPages.computeWindowBytes(PartitionPages.MIN_WINDOW_SIZE);
    int endIndex = startIndex;
    for (; endIndex < rowCounts.length; endIndex++) {
      remainingBytes -= rowCounts[endIndex] * largestRowBytes;
      int size = endIndex - startIndex;
      if (size >= PartitionPages.MIN_WINDOW_SIZE
          && (remainingBytes < 0 || size >= WINDOW_GROWTH_FACTOR * startIndex)) {
        break;
      }
    }
    return endIndex;
  }

  void addPage(int partitionIndex, ProjectionResponse page) {
    statuses.add(page.toBuilder().clearRows().build());
    largestRowBytes =
        Math.max(
            largestRowBytes,
            page.getSerializedSize() / Math.max(1, page.getRowsCount()) + ROW_OVERHEAD_BYTES);
    if (page.getHasMore()) {
      ByteString key = page.getRows(page.getRowsCount() - 1).getKeyBytes();
      int rowCount = rowCounts[partitionIndex];
      boolean isAtRowCount = rowCount < maxRowCount && page.getRowsCount() >= rowCount;
      if (isAtRowCount) {
        lastKeysByIndex.merge(partitionIndex, key, BinaryOperator.minBy(KEY_ORDER));
      }
      truncateRows(key, isAtRowCount);
    }
    for (ProjectionRow row : page.getRowsList()) {
      if (lastKey == null || KEY_ORDER.compare(row.getKeyBytes(), lastKey) <= 0) {
        sharesByKey.computeIfAbsent(row.getKeyBytes(), key -> new ArrayList<>(1)).add(row);
        if (sharesByKey.size() > maxRowCount) {
          sharesByKey.pollLastEntry();
          truncateRows(sharesByKey.lastKey(), false);
        }
      }
    }
  }

  /** Returns whether the shares must be merged before more are read. */
  boolean isFull() {
    return sharesByKey.values().stream()
            .flatMap(List::stream)
            .mapToLong(row -> row.getSerializedSize() + ROW_OVERHEAD_BYTES)
            .sum()
        > MAX_PAGE_BYTES;
  }

  /** Each key must have one share. */
  void limitPageBytes() {
    long pageBytes = 0;
    for (Map.Entry<ByteString, List<ProjectionRow>> row : sharesByKey.entrySet()) {
      pageBytes += row.getValue().get(0).getSerializedSize();
      if (pageBytes >= MAX_PAGE_BYTES && sharesByKey.higherKey(row.getKey()) != null) {
        truncateRows(row.getKey(), false);
        return;
      }
    }
  }

  /** Returns whether higher {@link #rowCounts} would add rows. */
  boolean isShort() {
    return isLimitedByPartitionRowCount && sharesByKey.size() < maxRowCount;
  }

  /**
   * Returns an empty accumulator that asks for more rows where the reads have ended first. Keys
   * that start with a stream ID are consecutive in one partition, so a few can fill the page.
   */
  RowAccumulator createLargerAccumulator() {
    List<ByteString> lastKeys = lastKeysByIndex.values().stream().sorted(KEY_ORDER).toList();
    ByteString maxKey = lastKeys.get(Math.min(raisedPartitionCount, lastKeys.size()) - 1);
    long rowCount =
        2L * Arrays.stream(rowCounts).max().orElseThrow() * maxRowCount / sharesByKey.size();
    int[] nextCounts = rowCounts.clone();
    lastKeysByIndex.forEach(
        (index, key) -> {
          if (KEY_ORDER.compare(key, maxKey) <= 0) {
            nextCounts[index] = (int) Math.min(maxRowCount, rowCount);
          }
        });
    return new RowAccumulator(
        maxRowCount,
        nextCounts,
        Math.min(rowCounts.length, WINDOW_GROWTH_FACTOR * raisedPartitionCount));
  }

  boolean hasMore() {
    return lastKey != null;
  }

  private void truncateRows(ByteString key, boolean isAtPartitionRowCount) {
    if (lastKey == null || KEY_ORDER.compare(key, lastKey) < 0) {
      lastKey = key;
      isLimitedByPartitionRowCount = isAtPartitionRowCount;
      sharesByKey.tailMap(key, false).clear();
    }
  }
}
