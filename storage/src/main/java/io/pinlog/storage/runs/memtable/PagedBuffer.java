package io.pinlog.storage.runs.memtable;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An append-only address space on off-heap pages. One thread writes. Others may read an address
 * that was published to them. A number must be aligned to its size, so that it is within one page.
 */
final class PagedBuffer {
  private static final int CACHE_LINE_BYTES = 64;
  private static final VarHandle INT =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final PagePool pool;
  private final int pageShift;
  private final int offsetMask;

  @SuppressWarnings("VolatileArrayField") // Elements are published with the addresses in them.
  private volatile ByteBuffer[] pages = new ByteBuffer[0];

  private final List<ByteBuffer> pooledPages = new ArrayList<>();

  /**
   * Holds the pages that the pool could not supply. A committed log entry must apply whatever it
   * writes, and an arena is not subject to the JVM's limit on direct memory.
   */
  private @Nullable Arena overflowArena;

  private int pageCount;
  private int sizeBytes;

  PagedBuffer(PagePool pool) {
    this.pool = pool;
    pageShift = Integer.numberOfTrailingZeros(pool.pageBytes);
    offsetMask = pool.pageBytes - 1;
  }

  static int alignLength(int length) {
    return (length + Long.BYTES - 1) & -Long.BYTES;
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the address, a multiple of 8, of {@code length} bytes with undefined content. */
  int allocateBytes(int length) {
    int address = sizeBytes;
    if (alignLength(length) > Integer.MAX_VALUE - address) {
      // The address depends on this replica's flushes, so this must not become a command's result.
      throw new UncheckedIOException(
          new IOException(
              "Expected a memtable below 2 GiB, found %d + %d bytes".formatted(address, length)));
    }
    sizeBytes = address + alignLength(length);
    if ((sizeBytes - 1) >> pageShift >= pageCount) {
      addPages();
    }
    return address;
  }

  int getInt(int address) {
    return pages[address >> pageShift].getInt(address & offsetMask);
  }

  long getLong(int address) {
    return pages[address >> pageShift].getLong(address & offsetMask);
  }

  /** Reads what {@link #publishInt} wrote, and with it everything that was written before. */
  int acquireInt(int address) {
    return (int) INT.getAcquire(pages[address >> pageShift], address & offsetMask);
  }

  /** Loads each cache line of a range, up to the end of its first page. */
  long prefetchBytes(int address, int length) {
    ByteBuffer page = pages[address >> pageShift];
    int last = Math.min(offsetMask, (address & offsetMask) + length - 1);
    long sum = page.get(last);
    for (int offset = address & offsetMask; offset < last; offset += CACHE_LINE_BYTES) {
      sum += page.get(offset);
    }
    return sum;
  }

  void putInt(int address, int value) {
    pages[address >> pageShift].putInt(address & offsetMask, value);
  }

  void putLong(int address, long value) {
    pages[address >> pageShift].putLong(address & offsetMask, value);
  }

  void publishInt(int address, int value) {
    INT.setRelease(pages[address >> pageShift], address & offsetMask, value);
  }

  void getBytes(int address, byte[] target, int offset, int length) {
    for (int copied = 0; copied < length; ) {
      int source = address + copied;
      int count = Math.min(length - copied, getRemainingInPage(source));
      pages[source >> pageShift].get(source & offsetMask, target, offset + copied, count);
      copied += count;
    }
  }

  byte[] copyBytes(int address, int length) {
    byte[] bytes = new byte[length];
    getBytes(address, bytes, 0, length);
    return bytes;
  }

  void putBytes(int address, byte[] source, int length) {
    for (int copied = 0; copied < length; ) {
      int target = address + copied;
      int count = Math.min(length - copied, getRemainingInPage(target));
      pages[target >> pageShift].put(target & offsetMask, source, copied, count);
      copied += count;
    }
  }

  void putBytes(int address, ByteString source) {
    int length = source.size();
    for (int copied = 0; copied < length; ) {
      int target = address + copied;
      int count = Math.min(length - copied, getRemainingInPage(target));
      ByteString part = count == length ? source : source.substring(copied, copied + count);
      part.copyTo(pages[target >> pageShift].position(target & offsetMask));
      copied += count;
    }
  }

  /** Any later access fails, instead of reading another memtable's data. */
  void releasePages() {
    pages = new ByteBuffer[0];
    pool.releasePages(pooledPages);
    if (overflowArena != null) {
      overflowArena.close();
    }
  }

  private int getRemainingInPage(int address) {
    return offsetMask + 1 - (address & offsetMask);
  }

  private void addPages() {
    int requiredCount = ((sizeBytes - 1) >> pageShift) + 1;
    ByteBuffer[] extended =
        requiredCount <= pages.length ? pages : Arrays.copyOf(pages, 2 * requiredCount);
    while (pageCount < requiredCount) {
      extended[pageCount++] = acquirePage();
    }
    pages = extended;
  }

  @SuppressWarnings("MustBeClosedChecker") // releasePages closes the arena.
  private ByteBuffer acquirePage() {
    ByteBuffer page = pool.acquirePage();
    if (page != null) {
      pooledPages.add(page);
      return page;
    }
    if (overflowArena == null) {
      overflowArena = Arena.ofShared();
    }
    return overflowArena
        .allocate(pool.pageBytes, Long.BYTES)
        .asByteBuffer()
        .order(ByteOrder.nativeOrder());
  }
}
