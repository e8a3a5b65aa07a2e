package io.pinlog.storage.wal;

import com.google.common.primitives.Longs;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The sparse locations of one group's consecutive entries. A span is entries that follow each other
 * in one segment, with only other records between them, so a reader finds them from the first.
 */
final class EntrySpans {
  /** The entries from {@code firstIndex} to {@code lastIndex}, the first at {@code location}. */
  record Span(long firstIndex, long lastIndex, long location) {}

  /** A new span's entries start within this many bytes, which one read covers. */
  private static final int NEW_SPAN_BYTES = 32 << 10;

  // The fields of a span. The first span may start with entries that have been compacted.
  private static final int FIRST_INDEX = 0;
  private static final int LOCATION = 1;

  /** The size of the entries, with {@link #INTERRUPTED} if discarded ones may follow them. */
  private static final int SIZE = 2;

  private static final int FIELD_COUNT = 3;
  private static final long INTERRUPTED = Long.MIN_VALUE;

  private long[] fields = new long[0];
  private int spanCount;
  private long firstIndex;
  private long nextIndex;

  EntrySpans(long firstIndex) {
    this.firstIndex = firstIndex;
    nextIndex = firstIndex;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getNextIndex() {
    return nextIndex;
  }

  boolean isEmpty() {
    return spanCount == 0;
  }

  void addEntry(long location, long sizeBytes) {
    addSpan(nextIndex++, location, sizeBytes, NEW_SPAN_BYTES);
  }

  /** Discards the entries from {@code index}, which is above the first index. */
  void discardSuffix(long index) {
    spanCount = findSpan(index - 1) + 1;
    fields[(spanCount - 1) * FIELD_COUNT + SIZE] |= INTERRUPTED;
    nextIndex = index;
  }

  /** Discards the entries before {@code index}, which is that of an entry. */
  void discardPrefix(long index) {
    int discardedCount = findSpan(index);
    fields = Arrays.copyOfRange(fields, discardedCount * FIELD_COUNT, spanCount * FIELD_COUNT);
    spanCount -= discardedCount;
    firstIndex = index;
  }

  /**
   * Joins the spans in the segments before {@code sequence} that start within {@code spanBytes}.
   */
  void joinSpans(long sequence, long spanBytes) {
    int previousCount = spanCount;
    spanCount = 0;
    for (int span = 0; span < previousCount; span++) {
      long location = getField(span, LOCATION);
      addSpan(
          getField(span, FIRST_INDEX),
          location,
          getField(span, SIZE),
          Locations.getSequence(location) < sequence ? spanBytes : 0);
    }
  }

  /** Returns at most {@code maxCount} spans, which cover a prefix of the range. */
  List<Span> findSpans(long fromIndex, long toIndex, int maxCount) {
    List<Span> spans = new ArrayList<>();
    if (fromIndex >= firstIndex && fromIndex < nextIndex && fromIndex <= toIndex) {
      for (int span = findSpan(fromIndex);
          span < spanCount && getField(span, FIRST_INDEX) <= toIndex && spans.size() < maxCount;
          span++) {
        spans.add(
            new Span(
                getField(span, FIRST_INDEX),
                Math.min(toIndex, getStartIndex(span + 1) - 1),
                getField(span, LOCATION)));
      }
    }
    return spans;
  }

  /** Returns the sequence of the segment with the first entry, or the maximum if there is none. */
  long getOldestSequence() {
    return isEmpty() ? Long.MAX_VALUE : Locations.getSequence(getField(0, LOCATION));
  }

  /** Returns the sequence of the segment with the last entry, or the maximum if there is none. */
  long getNewestSequence() {
    return isEmpty() ? Long.MAX_VALUE : Locations.getSequence(getField(spanCount - 1, LOCATION));
  }

  /** Returns the highest index that is stored in a segment before {@code sequence}. */
  long findLastIndexBefore(long sequence) {
    int earlierCount = countSpansUpTo(LOCATION, Locations.createLocation(sequence, 0));
    return Math.max(firstIndex, getStartIndex(earlierCount)) - 1;
  }

  /** May include discarded entries of the first and of interrupted spans. */
  long sumSizes() {
    return IntStream.range(0, spanCount)
        .mapToLong(span -> getField(span, SIZE) & ~INTERRUPTED)
        .sum();
  }

  int getSpanCount() {
    return spanCount;
  }

  void writeSpans(DataOutput output) throws IOException {
    output.writeLong(firstIndex);
    output.writeLong(nextIndex);
    output.writeInt(spanCount);
    for (int offset = 0; offset < spanCount * FIELD_COUNT; offset++) {
      output.writeLong(fields[offset]);
    }
  }

  static EntrySpans readSpans(ByteBuffer input) {
    EntrySpans spans = new EntrySpans(input.getLong());
    spans.nextIndex = input.getLong();
    spans.spanCount = input.getInt();
    spans.fields = new long[spans.spanCount * FIELD_COUNT];
    Arrays.setAll(spans.fields, _ -> input.getLong());
    return spans;
  }

  /** Extends the last span instead, if that starts less than {@code spanBytes} earlier. */
  private void addSpan(long index, long location, long size, long spanBytes) {
    int last = spanCount - 1;
    if (last >= 0
        && getField(last, SIZE) >= 0
        && Locations.getSequence(getField(last, LOCATION)) == Locations.getSequence(location)
        && location - getField(last, LOCATION) < spanBytes) {
      fields[last * FIELD_COUNT + SIZE] += size;
      return;
    }
    int offset = spanCount++ * FIELD_COUNT;
    fields = Longs.ensureCapacity(fields, offset + FIELD_COUNT, offset / 2);
    fields[offset + FIRST_INDEX] = index;
    fields[offset + LOCATION] = location;
    fields[offset + SIZE] = size;
  }

  private long getStartIndex(int span) {
    return span == spanCount ? nextIndex : getField(span, FIRST_INDEX);
  }

  private int findSpan(long index) {
    return countSpansUpTo(FIRST_INDEX, index) - 1;
  }

  private int countSpansUpTo(int field, long maxValue) {
    int low = 0;
    int high = spanCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getField(middle, field) <= maxValue) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long getField(int span, int field) {
    return fields[span * FIELD_COUNT + field];
  }
}
