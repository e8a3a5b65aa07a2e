package io.pinlog.client;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.client.internal.PartitionPages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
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
  final int maxRowCount;

  /** The rows that each partition is asked for. */
  final int partitionRowCount;

  /** A later key may lack a share. Null if there may be none. */
  private @Nullable ByteString lastKey;

  private boolean isLimitedByPartitionRowCount;
  private long largestResponseBytes = 1;

  RowAccumulator(int maxRowCount, int partitionRowCount) {
    this.maxRowCount = maxRowCount;
    this.partitionRowCount = partitionRowCount;
  }

  /** Returns how many partitions to read next. Small responses allow more. */
  int computeWindowSize() {
    long windowBytes = PartitionPages.computeWindowBytes(PartitionPages.MIN_WINDOW_SIZE);
    return (int)
        Math.max(
            PartitionPages.MIN_WINDOW_SIZE,
            Math.min(
                windowBytes / largestResponseBytes, (long) WINDOW_GROWTH_FACTOR * statuses.size()));
  }

  void addPage(ProjectionResponse page) {
    statuses.add(page.toBuilder().clearRows().build());
    largestResponseBytes =
        Math.max(
            largestResponseBytes,
            page.getSerializedSize() + (long) page.getRowsCount() * ROW_OVERHEAD_BYTES);
    if (page.getHasMore()) {
      truncateRows(
          page.getRows(page.getRowsCount() - 1).getKeyBytes(),
          page.getRowsCount() >= partitionRowCount);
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

  /** Returns whether a higher {@link #partitionRowCount} would add rows. */
  boolean isShort() {
    return isLimitedByPartitionRowCount
        && sharesByKey.size() < maxRowCount
        && partitionRowCount < maxRowCount;
  }

  /** Returns an empty accumulator that asks for enough rows, at the density of this one. */
  RowAccumulator createLargerAccumulator() {
    long rowCount = 2L * partitionRowCount * maxRowCount / Math.max(1, sharesByKey.size());
    return new RowAccumulator(maxRowCount, (int) Math.min(maxRowCount, rowCount));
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
