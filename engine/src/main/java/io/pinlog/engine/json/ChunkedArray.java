package io.pinlog.engine.json;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A sequence whose copies share immutable chunks, and what is known about their JSON. A copy, a
 * change and a check of the result therefore visit only the changed elements.
 *
 * <p>A mutable element of a chunk never reaches the logic, which gets a copy on its first access.
 * Only {@link #getItem} and the methods that change the sequence need a single thread.
 */
final class ChunkedArray {
  /** The size of a new chunk. A shorter collection is cheaper to copy than to share. */
  static final int CHUNK_SIZE = 16;

  private static final int MAX_CACHED_JSON_BYTES = 16 << 10;

  /** How far a chunk may have moved in a copy that the logic has made, and still be found. */
  private static final int MAX_SHIFT = 4 * CHUNK_SIZE;

  // A summary is 0 while nothing is known. Its bits from 9 are the measured length plus 1.
  private static final long HAS_EXPOSED_ITEMS = -1;
  private static final long IS_STABLE = 1 << 8;
  private static final long DEPTH_MASK = 0xff;
  private static final int LENGTH_SHIFT = 9;

  /** A mutable element to which the logic may have a reference. */
  private record Exposed(@Nullable Object item) {}

  private static final class Chunk {
    final @Nullable Object[] items;

    /** Written before {@link #json}. */
    int jsonDepth;

    volatile byte @Nullable [] json;

    Chunk(@Nullable Object[] items) {
      this.items = items;
    }
  }

  final Codec codec;

  // Shared with other sequences until the first change. A lost update of a summary is harmless.
  private Chunk[] chunks;
  private int[] endIndexes;
  private long[] summaries;
  private int chunkCount;
  private boolean isChanged;

  private ChunkedArray(
      Codec codec, Chunk[] chunks, int[] endIndexes, long[] summaries, int chunkCount) {
    this.codec = codec;
    this.chunks = chunks;
    this.endIndexes = endIndexes;
    this.summaries = summaries;
    this.chunkCount = chunkCount;
  }

  /**
   * Copies the mutable ones of {@code items}, and overwrites that array.
   *
   * @param previous an earlier version, whose chunks are reused where their elements recur
   */
  static ChunkedArray fromItems(
      Codec codec, @Nullable Object[] items, @Nullable ChunkedArray previous) {
    if (!codec.isImmutable()) {
      Arrays.setAll(items, index -> codec.shareValue(items[index], null));
    }
    int capacity = items.length / CHUNK_SIZE + 2;
    ChunkedArray result =
        new ChunkedArray(codec, new Chunk[capacity], new int[capacity], new long[capacity], 0);
    if (previous != null && previous.codec.equals(codec) && codec.isImmutable()) {
      for (int index = 0; index < previous.chunkCount; index++) {
        Chunk chunk = previous.chunks[index];
        int start = chunk.items.length < CHUNK_SIZE / 2 ? -1 : result.findRun(chunk, items);
        if (start >= 0) {
          result.appendItems(items, start);
          result.appendChunk(chunk, previous.summaries[index]);
        }
      }
    }
    result.appendItems(items, items.length);
    return result;
  }

  /** Returns where the elements of {@code chunk} recur in the part of {@code items} to come. */
  private int findRun(Chunk chunk, @Nullable Object[] items) {
    int lastStart = Math.min(getSize() + MAX_SHIFT, items.length - chunk.items.length);
    for (int start = getSize(); start <= lastStart; start++) {
      int count = 0;
      while (count < chunk.items.length
          && codec.isSameInstance(chunk.items[count], items[start + count])) {
        count++;
      }
      if (count == chunk.items.length) {
        return start;
      }
    }
    return -1;
  }

  private void appendItems(@Nullable Object[] items, int endIndex) {
    for (int start = getSize(); start < endIndex; start = getSize()) {
      int end = endIndex - start < CHUNK_SIZE * 3 / 2 ? endIndex : start + CHUNK_SIZE;
      appendChunk(new Chunk(Arrays.copyOfRange(items, start, end)), 0);
    }
  }

  private void appendChunk(Chunk chunk, long summary) {
    if (chunkCount == chunks.length) {
      resizeIndex(chunkCount + chunkCount / 4 + 2);
    }
    chunks[chunkCount] = chunk;
    endIndexes[chunkCount] = getSize() + chunk.items.length;
    summaries[chunkCount++] = summary;
  }

  private void resizeIndex(int capacity) {
    chunks = Arrays.copyOf(chunks, capacity);
    endIndexes = Arrays.copyOf(endIndexes, capacity);
    summaries = Arrays.copyOf(summaries, capacity);
  }

  /** Returns a sequence that shares no mutable object with the logic. */
  ChunkedArray copyArray() {
    ChunkedArray copy = new ChunkedArray(codec, chunks, endIndexes, summaries, chunkCount);
    if (!isChanged) {
      return copy;
    }
    if (chunkCount > getSize() / 4 + 1) {
      return fromItems(codec, peekItems(), null);
    }
    copy.resizeIndex(chunkCount);
    for (int index = 0; index < chunkCount && !codec.isImmutable(); index++) {
      if (summaries[index] == HAS_EXPOSED_ITEMS) {
        @Nullable Object[] items = chunks[index].items.clone();
        for (int offset = 0; offset < items.length; offset++) {
          if (items[offset] instanceof Exposed exposed) {
            items[offset] = codec.shareValue(exposed.item(), null);
          }
        }
        copy.chunks[index] = new Chunk(items);
        copy.summaries[index] = 0;
      }
    }
    return copy;
  }

  int getSize() {
    return chunkCount == 0 ? 0 : endIndexes[chunkCount - 1];
  }

  boolean hasIndex(int index) {
    return index >= 0 && index < getSize();
  }

  /** Returns an element that the logic may modify. */
  @Nullable Object getItem(int index) {
    int chunkIndex = findChunk(index);
    Object item = chunks[chunkIndex].items[index - getStartIndex(chunkIndex)];
    if (codec.isImmutable()) {
      return item;
    }
    Object copy = exposeItem(item);
    if (!(item instanceof Exposed)) {
      setItem(index, copy);
    }
    return copy;
  }

  /** Returns elements that the logic may modify. A mutable sequence must not be used again. */
  @Nullable Object[] takeItems() {
    @Nullable Object[] items = concatenateChunks();
    if (!codec.isImmutable()) {
      Arrays.setAll(items, index -> exposeItem(items[index]));
    }
    return items;
  }

  /** Returns elements that must not be modified. */
  @Nullable Object[] peekItems() {
    @Nullable Object[] items = concatenateChunks();
    if (!codec.isImmutable()) {
      Arrays.setAll(items, index -> unwrapItem(items[index]));
    }
    return items;
  }

  private @Nullable Object[] concatenateChunks() {
    @Nullable Object[] items = new Object[getSize()];
    for (int index = 0; index < chunkCount; index++) {
      @Nullable Object[] part = chunks[index].items;
      System.arraycopy(part, 0, items, endIndexes[index] - part.length, part.length);
    }
    return items;
  }

  private @Nullable Object exposeItem(@Nullable Object item) {
    return item instanceof Exposed exposed ? exposed.item() : codec.normalizeValue(item, null);
  }

  private static @Nullable Object unwrapItem(@Nullable Object item) {
    return item instanceof Exposed exposed ? exposed.item() : item;
  }

  /**
   * Searches a sorted sequence like {@link Arrays#binarySearch}.
   *
   * @param order compares the searched value with an element
   */
  int searchItem(ToIntFunction<@Nullable Object> order) {
    if (chunkCount == 0) {
      return -1;
    }
    int chunkIndex = 0;
    for (int high = chunkCount - 1; chunkIndex < high; ) {
      int middle = (chunkIndex + high + 1) >>> 1;
      if (order.applyAsInt(unwrapItem(chunks[middle].items[0])) < 0) {
        high = middle - 1;
      } else {
        chunkIndex = middle;
      }
    }
    @Nullable Object[] items = chunks[chunkIndex].items;
    int low = 0;
    for (int high = items.length - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int sign = order.applyAsInt(unwrapItem(items[middle]));
      if (sign == 0) {
        return getStartIndex(chunkIndex) + middle;
      } else if (sign < 0) {
        high = middle - 1;
      } else {
        low = middle + 1;
      }
    }
    return -1 - getStartIndex(chunkIndex) - low;
  }

  void setItem(int index, @Nullable Object item) {
    int chunkIndex = findChunk(index);
    @Nullable Object[] items = chunks[chunkIndex].items.clone();
    items[index - getStartIndex(chunkIndex)] = wrapItem(item);
    replaceChunk(chunkIndex, items);
  }

  void insertItem(int index, @Nullable Object item) {
    if (index == getSize()
        && (chunkCount == 0 || chunks[chunkCount - 1].items.length >= CHUNK_SIZE)) {
      insertChunk(chunkCount, new @Nullable Object[] {wrapItem(item)});
      return;
    }
    int chunkIndex = findChunk(Math.min(index, getSize() - 1));
    int offset = index - getStartIndex(chunkIndex);
    @Nullable Object[] old = chunks[chunkIndex].items;
    @Nullable Object[] items = Arrays.copyOf(old, old.length + 1);
    System.arraycopy(old, offset, items, offset + 1, old.length - offset);
    items[offset] = wrapItem(item);
    if (items.length < 2 * CHUNK_SIZE) {
      replaceChunk(chunkIndex, items);
    } else {
      replaceChunk(chunkIndex, Arrays.copyOf(items, CHUNK_SIZE));
      insertChunk(chunkIndex + 1, Arrays.copyOfRange(items, CHUNK_SIZE, items.length));
    }
  }

  /** Returns the element, which the logic may modify. */
  @Nullable Object removeItem(int index) {
    Object removed = getItem(index);
    int chunkIndex = findChunk(index);
    int offset = index - getStartIndex(chunkIndex);
    @Nullable Object[] old = chunks[chunkIndex].items;
    @Nullable Object[] items = Arrays.copyOf(old, old.length - 1);
    System.arraycopy(old, offset + 1, items, offset, items.length - offset);
    replaceChunk(chunkIndex, items);
    if (items.length == 0) {
      moveChunks(chunkIndex + 1, chunkIndex);
    }
    return removed;
  }

  private @Nullable Object wrapItem(@Nullable Object item) {
    return codec.isImmutable() ? item : new Exposed(item);
  }

  private void insertChunk(int chunkIndex, @Nullable Object[] items) {
    startChange();
    if (chunkCount == chunks.length) {
      resizeIndex(chunkCount + chunkCount / 4 + 2);
    }
    moveChunks(chunkIndex, chunkIndex + 1);
    endIndexes[chunkIndex] = getStartIndex(chunkIndex);
    replaceChunk(chunkIndex, items);
  }

  private void moveChunks(int fromIndex, int toIndex) {
    int count = chunkCount - fromIndex;
    System.arraycopy(chunks, fromIndex, chunks, toIndex, count);
    System.arraycopy(endIndexes, fromIndex, endIndexes, toIndex, count);
    System.arraycopy(summaries, fromIndex, summaries, toIndex, count);
    chunkCount = toIndex + count;
  }

  private void replaceChunk(int chunkIndex, @Nullable Object[] items) {
    startChange();
    chunks[chunkIndex] = new Chunk(items);
    summaries[chunkIndex] = codec.isImmutable() ? 0 : HAS_EXPOSED_ITEMS;
    int growth = getStartIndex(chunkIndex) + items.length - endIndexes[chunkIndex];
    for (int index = chunkIndex; index < chunkCount && growth != 0; index++) {
      endIndexes[index] += growth;
    }
  }

  private void startChange() {
    if (!isChanged) {
      resizeIndex(chunkCount + 1);
    }
    isChanged = true;
  }

  private int getStartIndex(int chunkIndex) {
    return chunkIndex == 0 ? 0 : endIndexes[chunkIndex - 1];
  }

  private int findChunk(int index) {
    int found = Arrays.binarySearch(endIndexes, 0, chunkCount, index);
    return found >= 0 ? found + 1 : -1 - found;
  }

  /** Writes the elements into the container that {@code writer} has opened. */
  void writeItems(JsonWriter writer) {
    for (int index = 0; index < chunkCount; index++) {
      if (summaries[index] == HAS_EXPOSED_ITEMS) {
        writeChunk(chunks[index], writer);
      } else if (writer.isDiscarding()) {
        measureChunk(index, writer);
      } else {
        encodeChunk(chunks[index], writer);
      }
    }
  }

  private void measureChunk(int index, JsonWriter writer) {
    long summary = summaries[index];
    long length = (summary >>> LENGTH_SHIFT) - 1;
    if (length >= 0 && writer.tryNest((int) (summary & DEPTH_MASK))) {
      writer.discardLength(length);
      return;
    }
    long startLength = writer.getDiscardedLength();
    int depth = writeChunk(chunks[index], writer);
    length = writer.getDiscardedLength() - startLength;
    summaries[index] = (length + 1) << LENGTH_SHIFT | (summary & IS_STABLE) | depth;
  }

  private void encodeChunk(Chunk chunk, JsonWriter writer) {
    byte[] json = chunk.json;
    if (json != null && writer.tryNest(chunk.jsonDepth)) {
      writer.writeEncoded(json);
      return;
    }
    int startIndex = writer.startMembers();
    chunk.jsonDepth = writeChunk(chunk, writer);
    chunk.json = writer.copyBytes(startIndex, MAX_CACHED_JSON_BYTES);
  }

  /** Returns the nesting depth of the elements. */
  private int writeChunk(Chunk chunk, JsonWriter writer) {
    int outerMaxDepth = writer.startDepthCount();
    for (Object item : chunk.items) {
      codec.writeValue(unwrapItem(item), writer);
    }
    return writer.finishDepthCount(outerMaxDepth);
  }

  /** Returns whether {@code copy}, and each later copy of a shared element, has the same JSON. */
  @SuppressWarnings("ReferenceEquality") // A copy shares its chunks.
  boolean matchesCopy(ChunkedArray copy) {
    for (int index = 0; index < chunkCount && !codec.isImmutable(); index++) {
      if ((summaries[index] & IS_STABLE) == 0) {
        for (Object item : chunks[index].items) {
          if (!codec.haveSameJson(item, codec.normalizeValue(item, null))) {
            return false;
          }
        }
        summaries[index] |= IS_STABLE;
      }
    }
    if (chunks == copy.chunks) {
      return true;
    }
    List<@Nullable Object> items = new ArrayList<>();
    List<@Nullable Object> copies = new ArrayList<>();
    for (int index = 0; index < Math.max(chunkCount, copy.chunkCount); index++) {
      if (index >= Math.min(chunkCount, copy.chunkCount)
          || chunks[index] != copy.chunks[index]
          || endIndexes[index] != copy.endIndexes[index]) {
        collectItems(index, items);
        copy.collectItems(index, copies);
      }
    }
    return codec.haveSameElements(items, copies);
  }

  /** Notes that a comparison has found every element equal to the one that it was copied from. */
  void markStable() {
    for (int index = 0; index < chunkCount && !codec.isImmutable(); index++) {
      summaries[index] |= IS_STABLE;
    }
  }

  private void collectItems(int chunkIndex, List<@Nullable Object> items) {
    if (chunkIndex < chunkCount) {
      for (Object item : chunks[chunkIndex].items) {
        items.add(unwrapItem(item));
      }
    }
  }
}
