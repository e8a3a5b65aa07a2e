package io.pinlog.storage.runs.file;

import io.pinlog.api.Slots;
import io.pinlog.core.history.ReferenceCount;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.wal.LogFile;
import io.pinlog.storage.wal.UnreadableSectorException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * An open, immutable run: a header, sections, and a summary with the last key of each section. A
 * section is data blocks, their index and their filter. Thread-safe.
 */
public final class RunFile {
  public static final int FORMAT_VERSION = 1;
  public static final int HEADER_FRAME_BYTES = Frames.HEADER_BYTES + Integer.BYTES;

  /** Above the size of any data block. It bounds the allocation that a damaged length causes. */
  private static final int MAX_READ_BYTES = 39 << 20;

  /** The summary block, and the cached frames of its sections. */
  public static final class Summary {
    public final Block block;

    /** The first bytes of each key, with the sign bit inverted so that they compare as signed. */
    private final long[] prefixes;

    private final AtomicReferenceArray<@Nullable Block> indexes;
    private final AtomicReferenceArray<long @Nullable []> filters;

    private Summary(Block block) {
      this.block = block;
      prefixes = new long[block.entryCount];
      Arrays.setAll(prefixes, index -> block.getKeyPrefix(index) ^ Long.MIN_VALUE);
      indexes = new AtomicReferenceArray<>(block.entryCount);
      filters = new AtomicReferenceArray<>(block.entryCount);
    }

    /** Returns the section with the first key at or above {@code key}, or the section count. */
    public int findSection(byte[] key) {
      long prefix = Bytes.getWord(key, 0, key.length) ^ Long.MIN_VALUE;
      int low = 0;
      for (int count = prefixes.length; count > 1; count -= count / 2) {
        low += prefixes[low + count / 2 - 1] < prefix ? count / 2 : 0;
      }
      if (prefixes[low] == prefix) {
        return block.findEntry(key, low, prefixes.length);
      }
      return prefixes[low] < prefix ? low + 1 : low;
    }

    /** Returns whether a lookup of {@code hash} needs a frame of the section that is not cached. */
    public boolean needsRead(int section, long hash) {
      long[] filter = filters.get(section);
      return filter == null
          || (indexes.get(section) == null && BloomFilters.mayContain(filter, hash));
    }

    /** Like {@link #findSection}, for keys that start with a uniformly distributed hash. */
    int findHashSection(long hash) {
      long prefix = hash ^ Long.MIN_VALUE;
      int section = (int) Math.unsignedMultiplyHigh(hash, prefixes.length);
      while (section > 0 && prefixes[section - 1] >= prefix) {
        section--;
      }
      while (section < prefixes.length && prefixes[section] < prefix) {
        section++;
      }
      return section;
    }
  }

  public final long fileNumber;
  public final RunInfo info;

  /** The creator holds the first reference. */
  public final ReferenceCount references;

  /** Only a requests run uses it. */
  public final RequestFilter requestFilter = new RequestFilter(this);

  private final LogFile file;
  private final String path;
  private final BlockCache cache;
  private final AtomicReferenceArray<@Nullable Summary> cachedSummary =
      new AtomicReferenceArray<>(1);

  /**
   * Takes ownership of {@code file}.
   *
   * @param closeExecutor closes the file, which takes long if it has been deleted
   */
  public RunFile(
      long fileNumber,
      RunInfo info,
      LogFile file,
      String path,
      BlockCache cache,
      Executor closeExecutor) {
    this.fileNumber = fileNumber;
    this.info = info;
    this.file = file;
    this.path = path;
    this.cache = cache;
    references = new ReferenceCount(() -> closeExecutor.execute(this::closeFile));
  }

  public static long sumSizes(List<RunFile> runs) {
    return runs.stream().mapToLong(run -> run.info.sizeBytes()).sum();
  }

  public static void retainRuns(List<RunFile> runs) {
    runs.forEach(run -> run.references.retain());
  }

  public static void releaseRuns(List<RunFile> runs) {
    runs.forEach(run -> run.references.release());
  }

  /** Checks the size and the format version. */
  public void verifyHeader() throws IOException {
    if (file.getSize() != info.sizeBytes()) {
      throw new CorruptDataException(
          "Expected %d bytes in %s, found %d".formatted(info.sizeBytes(), path, file.getSize()));
    }
    Frames.Content header = readFrame(0, HEADER_FRAME_BYTES);
    int version = header.length == Integer.BYTES ? Bytes.getInt(header.bytes, header.offset) : 0;
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "%s has an unsupported format: expected version %d, found %d"
              .formatted(path, FORMAT_VERSION, version));
    }
  }

  /** Tests {@code hash} in the filter of the section with the first key at or above {@code key}. */
  public boolean mayContain(byte[] key, long hash) {
    Summary summary = getSummary();
    return BloomFilters.mayContain(getFilter(summary, summary.findSection(key)), hash);
  }

  /** Like {@link #mayContain}, for a run of records and a key that starts with a stream's. */
  public boolean mayContainStream(byte[] key, long hash) {
    return coversStream(key) && mayContain(key, hash);
  }

  public boolean coversStream(byte[] key) {
    return Slots.containsSlot(info.slots(), RunKeys.decodeSlot(key));
  }

  public Summary getSummary() {
    Summary summary = cachedSummary.get(0);
    return summary == null ? loadSummary() : summary;
  }

  public Block getIndex(Summary summary, int section) {
    if (info.kind() != RunKind.STATE) {
      // These indexes grow with the history, and no step needs them, so only recent ones are kept.
      return readDataBlock(
          summary.block.getFrameOffset(section), summary.block.getFrameBytes(section, 0));
    }
    Block index = summary.indexes.get(section);
    if (index != null) {
      return index;
    }
    index = readUncachedBlock(summary.block, section);
    return cache.cacheValue(this, summary.indexes, section, index, index.getRetainedBytes());
  }

  Block readDataBlock(long offset, int frameBytes) {
    Block block = cache.findRecentBlock(this, offset);
    if (block == null) {
      block = new Block(readFrame(offset, frameBytes));
      cache.addRecentBlock(this, offset, block);
    }
    return block;
  }

  /** Reads the block to which an entry of the summary or of an index refers. */
  public Block readUncachedBlock(Block parent, int entryIndex) {
    return new Block(
        readFrame(parent.getFrameOffset(entryIndex), parent.getFrameBytes(entryIndex, 0)));
  }

  /** Returns at least one whole frame from {@code offset}, verified and bypassing the cache. */
  public ByteBuffer readVerifiedFrames(long offset, int targetBytes) {
    return readVerifiedFrames(offset, targetBytes, /* uncached= */ false);
  }

  /** If {@code uncached}, it bypasses the page cache too. */
  public ByteBuffer readVerifiedFrames(long offset, int targetBytes, boolean uncached) {
    byte[] bytes = readBytes(offset, Math.min(targetBytes, info.sizeBytes() - offset), uncached);
    if (Frames.getFrameBytes(bytes, 0) > bytes.length) {
      bytes = readBytes(offset, Frames.getFrameBytes(bytes, 0), uncached);
    }
    int end = 0;
    do {
      end += Frames.verifyFrame(bytes, end, info.salt(), offset + end, path);
    } while (Frames.getFrameBytes(bytes, end) <= bytes.length - end);
    return ByteBuffer.wrap(bytes, 0, end);
  }

  public void prefetchBytes(long offset, long length) {
    file.prefetchBytes(offset, length);
  }

  /** Starts reading the index and the filter of a section. */
  public void prefetchSection(Block summary, int section) {
    prefetchBytes(
        summary.getFrameOffset(section),
        (long) summary.getFrameBytes(section, 0) + summary.getFrameBytes(section, 1));
  }

  Block readSummary() {
    return new Block(readFrame(info.sizeBytes() - info.summaryBytes(), info.summaryBytes()));
  }

  long[] readFilter(Block summary, int section) {
    return BloomFilters.decodeFilter(
        readFrame(summary.getFrameEnd(section), summary.getFrameBytes(section, 1)));
  }

  /** Reads unverified bytes. An unreadable sector is corruption, which a peer can repair. */
  public byte[] readBytes(long offset, long length) {
    return readBytes(offset, length, /* uncached= */ false);
  }

  private byte[] readBytes(long offset, long length, boolean uncached) {
    if (offset < 0
        || length < 0
        || length > Math.max(MAX_READ_BYTES, info.summaryBytes())
        || length > info.sizeBytes() - offset) {
      throw new CorruptDataException(
          "Invalid frame of %d bytes in %s at byte %d".formatted(length, path, offset));
    }
    byte[] bytes = new byte[(int) length];
    try {
      // If the file has been truncated, the remaining zeros fail their checksum.
      if (uncached) {
        file.readUncachedBytes(ByteBuffer.wrap(bytes), offset);
      } else {
        file.readBytes(ByteBuffer.wrap(bytes), offset);
      }
    } catch (UnreadableSectorException e) {
      throw new CorruptDataException(
          "Cannot read %s at byte %d: %s".formatted(path, offset, e.getMessage()), e);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + path + ": " + e, e);
    }
    return bytes;
  }

  @Override
  public String toString() {
    return path;
  }

  private long[] getFilter(Summary summary, int section) {
    if (section == summary.prefixes.length) {
      return BloomFilters.getEmptyFilter();
    }
    long[] filter = summary.filters.get(section);
    return filter == null ? loadFilter(summary, section) : filter;
  }

  private Summary loadSummary() {
    Block block = readSummary();
    return cache.cacheValue(
        this,
        cachedSummary,
        0,
        new Summary(block),
        block.getRetainedBytes() + 2 * Long.BYTES * block.entryCount);
  }

  private long[] loadFilter(Summary summary, int section) {
    long[] filter = readFilter(summary.block, section);
    return cache.cacheValue(this, summary.filters, section, filter, filter.length * Long.BYTES);
  }

  Frames.Content readFrame(long offset, int frameBytes) {
    return Frames.decodeFrame(readBytes(offset, frameBytes), 0, info.salt(), offset, path);
  }

  private void closeFile() {
    cache.evictRun(this);
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot close " + path, e);
    }
  }
}
