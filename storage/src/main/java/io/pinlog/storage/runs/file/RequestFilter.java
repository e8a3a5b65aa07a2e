package io.pinlog.storage.runs.file;

import static java.util.Objects.requireNonNull;

import io.pinlog.core.replica.CorruptDataException;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The part of the filters of a requests run that is in memory, off the heap.
 *
 * <p>Each of the four words of a stored filter's groups is a filter by itself, of 5 bits per key,
 * which one absent key in eight passes. A layer holds one of those words for the whole run, so
 * layers can be loaded and freed one by one. The first comes with the locations of the data blocks.
 * Without a layer, a lookup reads its section's filter from the file.
 *
 * <p>Lookups are thread-safe. One thread at a time may call the other methods.
 */
public final class RequestFilter {
  public static final int LAYER_COUNT = BloomFilters.BLOCK_WORDS;

  /** The key length, a hash, a file offset, a frame size, and the entry's offset. */
  private static final int INDEX_ENTRY_BYTES = Short.BYTES + 2 * Long.BYTES + 2 * Integer.BYTES;

  /** A block's location is its file offset, above this many bits for its size. */
  private static final int SIZE_BITS = 22;

  /** The limit of a buffer. A run with more groups than this gets no layer. */
  private static final int MAX_GROUP_COUNT = Integer.MAX_VALUE / Long.BYTES;

  /** How many sections a load asks the disk for ahead of its reads. */
  private static final int PREFETCHED_SECTION_COUNT = 32;

  /** The totals of a run's sections. */
  private record Sizes(int sectionCount, long blockCount, long groupCount) {}

  /** Sections and blocks are pairs: the last hash, then the end of the groups or the location. */
  private record Content(NativeLongs sections, NativeLongs blocks, List<NativeLongs> layers) {}

  private final RunFile run;
  private @Nullable Sizes sizes;
  private volatile @Nullable Content content;

  RequestFilter(RunFile run) {
    this.run = run;
  }

  /** Returns false only if the run has no item with {@code hash}. */
  public boolean mayContain(long hash) {
    Content current = content;
    if (current != null) {
      try {
        return testLayers(current, hash);
      } catch (IllegalStateException e) {
        // A layer has been freed meanwhile.
      }
    }
    RunFile.Summary summary = run.getSummary();
    int section = summary.findHashSection(hash);
    return section < summary.block.entryCount
        && BloomFilters.mayContain(run.readFilter(summary.block, section), hash);
  }

  /**
   * Stores in {@code indexes} those of the {@code hashes} that the run may have, and returns their
   * count. It reads no filter from the file, and so passes more than {@link #mayContain} does.
   */
  public int selectCandidates(long[] hashes, int[] indexes) {
    Content current = content;
    if (current != null) {
      try {
        return testLayers(current, hashes, indexes);
      } catch (IllegalStateException e) {
        // A layer has been freed meanwhile.
      }
    }
    Arrays.setAll(indexes, index -> index);
    return hashes.length;
  }

  /** Starts the first disk read that a lookup of {@code hash} needs. */
  public void prefetchLookup(long hash) {
    long location = findBlockLocation(hash, 0);
    if (location > 0) {
      run.prefetchBytes(location >>> SIZE_BITS, getFrameBytes(location));
    } else if (location < 0) {
      RunFile.Summary summary = run.getSummary();
      prefetchSection(summary.block, summary.findHashSection(hash));
    }
  }

  /** Returns the memory that layer {@code layerIndex} takes. The first call reads the file. */
  public long getLayerBytes(int layerIndex) {
    Sizes totals = getSizes();
    return totals.groupCount > MAX_GROUP_COUNT
        ? Long.MAX_VALUE
        : Long.BYTES
            * (totals.groupCount
                + (layerIndex == 0 ? 2 * (totals.sectionCount + totals.blockCount) : 0));
  }

  public int getLayerCount() {
    Content current = content;
    return current == null ? 0 : current.layers.size();
  }

  /**
   * Reads the missing ones of the first {@code layerCount} layers, and verifies their checksums.
   */
  public void loadLayers(int layerCount) {
    Content previous = content;
    Sizes totals = getSizes();
    List<NativeLongs> allocated = new ArrayList<>();
    LongFunction<NativeLongs> allocator =
        length -> {
          allocated.add(new NativeLongs(Math.toIntExact(length)));
          return allocated.getLast();
        };
    try {
      List<NativeLongs> layers = new ArrayList<>(previous == null ? List.of() : previous.layers);
      while (layers.size() < layerCount) {
        layers.add(allocator.apply(totals.groupCount));
      }
      Content next =
          previous == null
              ? new Content(
                  allocator.apply(2L * totals.sectionCount),
                  allocator.apply(2 * totals.blockCount),
                  List.copyOf(layers))
              : new Content(previous.sections, previous.blocks, List.copyOf(layers));
      readSections(next, getLayerCount());
      content = next;
      allocated.clear();
    } finally {
      allocated.forEach(NativeLongs::freeMemory);
    }
  }

  public void freeLastLayer() {
    Content previous = requireNonNull(content);
    List<NativeLongs> kept = List.copyOf(previous.layers.subList(0, previous.layers.size() - 1));
    content = kept.isEmpty() ? null : new Content(previous.sections, previous.blocks, kept);
    previous.layers.getLast().freeMemory();
    if (kept.isEmpty()) {
      previous.sections.freeMemory();
      previous.blocks.freeMemory();
    }
  }

  /**
   * Returns the entries of the block that follows the first one with a hash at or above {@code
   * hash} by {@code skippedCount} blocks, or null if the locations are not in memory.
   */
  @Nullable Cursor openBlock(long hash, int skippedCount) {
    long location = findBlockLocation(hash, skippedCount);
    if (location <= 0) {
      return location < 0 ? null : MergingCursor.mergeCursors(List.of());
    }
    return new Block(run.readFrame(location >>> SIZE_BITS, getFrameBytes(location))).openCursor();
  }

  /** Returns 0 after the last block, or -1 if the locations are not in memory. */
  private long findBlockLocation(long hash, int skippedCount) {
    Content current = content;
    try {
      if (current == null) {
        return -1;
      }
      LongBuffer blocks = current.blocks.values;
      int offset = findPair(blocks, hash) + 2 * skippedCount;
      return offset < blocks.capacity() ? blocks.get(offset + 1) : 0;
    } catch (IllegalStateException e) {
      return -1;
    }
  }

  /** No branch depends on a word of a layer, so the cache misses of all hashes overlap. */
  private static int testLayers(Content current, long[] hashes, int[] indexes) {
    int[] groups = new int[hashes.length];
    int count = 0;
    for (int index = 0; index < hashes.length; index++) {
      groups[index] = findGroup(current.sections.values, hashes[index]);
      indexes[count] = index;
      count += groups[index] < 0 ? 0 : 1;
    }
    long[] words = new long[count];
    for (int layerIndex = 0; count > 0 && layerIndex < current.layers.size(); layerIndex++) {
      LongBuffer layer = current.layers.get(layerIndex).values;
      for (int candidate = 0; candidate < count; candidate++) {
        words[candidate] = layer.get(groups[indexes[candidate]]);
      }
      int passedCount = 0;
      for (int candidate = 0; candidate < count; candidate++) {
        int index = indexes[candidate];
        indexes[passedCount] = index;
        passedCount +=
            BloomFilters.matchesWord(words[candidate], layerIndex, hashes[index]) ? 1 : 0;
      }
      count = passedCount;
    }
    return count;
  }

  /** Returns -1 if {@code hash} is above all sections. */
  private static int findGroup(LongBuffer sections, long hash) {
    int offset = findPair(sections, hash);
    if (offset == sections.capacity()) {
      return -1;
    }
    int firstGroup = offset == 0 ? 0 : (int) sections.get(offset - 1);
    return firstGroup + BloomFilters.selectGroup((int) sections.get(offset + 1) - firstGroup, hash);
  }

  private static boolean testLayers(Content current, long hash) {
    int group = findGroup(current.sections.values, hash);
    if (group < 0) {
      return false;
    }
    for (int index = 0; index < current.layers.size(); index++) {
      if (!BloomFilters.matchesWord(current.layers.get(index).values.get(group), index, hash)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the offset of the first pair at or above {@code hash}. The hashes are uniform. */
  private static int findPair(LongBuffer pairs, long hash) {
    int offset = 2 * (int) Math.unsignedMultiplyHigh(hash, pairs.capacity() / 2);
    // The estimate is often off by one. Correcting that without a branch keeps the loops
    // predictable.
    long half = hash >>> 1;
    int below = (int) ((half - (pairs.get(Math.max(0, offset - 2)) >>> 1)) >>> 63);
    int above = (int) (((pairs.get(offset) >>> 1) - half) >>> 63);
    offset = Math.max(0, offset + 2 * (above - below));
    while (offset > 0 && Long.compareUnsigned(pairs.get(offset - 2), hash) >= 0) {
      offset -= 2;
    }
    while (offset < pairs.capacity() && Long.compareUnsigned(pairs.get(offset), hash) < 0) {
      offset += 2;
    }
    return offset;
  }

  private static int getFrameBytes(long location) {
    return (int) (location & ((1 << SIZE_BITS) - 1));
  }

  private Sizes getSizes() {
    if (sizes == null) {
      Block summary = run.readSummary();
      long blockCount = 0;
      long groupCount = 0;
      for (int section = 0; section < summary.entryCount; section++) {
        blockCount += countBlocks(summary, section);
        groupCount += countGroups(summary, section);
      }
      checkValid(groupCount + blockCount < run.info.sizeBytes());
      sizes = new Sizes(summary.entryCount, blockCount, groupCount);
    }
    return sizes;
  }

  private void readSections(Content target, int firstLayerIndex) {
    Block summary = run.readSummary();
    int groupOffset = 0;
    int prefetchedCount = 0;
    for (int section = 0; section < summary.entryCount; section++) {
      // Only a large run is worth the calls.
      while (summary.entryCount > PREFETCHED_SECTION_COUNT
          && prefetchedCount < section + PREFETCHED_SECTION_COUNT) {
        prefetchSection(summary, prefetchedCount++);
      }
      long[] words = run.readFilter(summary, section);
      int groupCount = countGroups(summary, section);
      checkValid(words.length == LAYER_COUNT * groupCount);
      for (int layerIndex = firstLayerIndex; layerIndex < target.layers.size(); layerIndex++) {
        LongBuffer layer = target.layers.get(layerIndex).values;
        for (int group = 0; group < groupCount; group++) {
          layer.put(groupOffset + group, words[LAYER_COUNT * group + layerIndex]);
        }
      }
      groupOffset += groupCount;
      if (firstLayerIndex == 0) {
        target.sections.values.put(summary.getKeyPrefix(section)).put(groupOffset);
        readBlockLocations(summary, section, target.blocks.values);
      }
    }
  }

  private void readBlockLocations(Block summary, int section, LongBuffer blocks) {
    Block index = run.readUncachedBlock(summary, section);
    checkValid(index.entryCount == countBlocks(summary, section));
    for (int block = 0; block < index.entryCount; block++) {
      long offset = index.getFrameOffset(block);
      int frameBytes = index.getFrameBytes(block, 0);
      checkValid(offset > 0 && offset < run.info.sizeBytes() && frameBytes >>> SIZE_BITS == 0);
      blocks.put(index.getKeyPrefix(block)).put(offset << SIZE_BITS | frameBytes);
    }
  }

  private void prefetchSection(Block summary, int section) {
    if (section < summary.entryCount) {
      run.prefetchSection(summary, section);
    }
  }

  private int countBlocks(Block summary, int section) {
    int count =
        (summary.getFrameBytes(section, 0) - Frames.HEADER_BYTES - Integer.BYTES)
            / INDEX_ENTRY_BYTES;
    checkValid(count > 0);
    return count;
  }

  private int countGroups(Block summary, int section) {
    int count =
        (summary.getFrameBytes(section, 1) - Frames.HEADER_BYTES) / BloomFilters.BLOCK_BYTES;
    checkValid(count > 0);
    return count;
  }

  private void checkValid(boolean valid) {
    if (!valid) {
      throw new CorruptDataException("A section of " + run + " does not match its summary");
    }
  }
}
