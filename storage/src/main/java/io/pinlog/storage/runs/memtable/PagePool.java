package io.pinlog.storage.runs.memtable;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The off-heap pages of a node's memtables. They are allocated on demand and reused. Thread-safe.
 */
public final class PagePool {
  final int pageBytes;

  private final Deque<ByteBuffer> freePages = new ArrayDeque<>();
  private long unallocatedBytes;

  /** Creates a pool of pages of {@code pageBytes}, a power of two, up to {@code capacityBytes}. */
  public PagePool(int pageBytes, long capacityBytes) {
    this.unallocatedBytes = capacityBytes;
    this.pageBytes = pageBytes;
  }

  /** Returns a page with undefined content, or null if all pages are in use. */
  @Nullable ByteBuffer acquirePage() {
    ByteBuffer page;
    synchronized (this) {
      page = freePages.pollLast();
      if (page == null) {
        if (unallocatedBytes < pageBytes) {
          return null;
        }
        unallocatedBytes -= pageBytes;
      }
    }
    return page == null
        ? ByteBuffer.allocateDirect(pageBytes).order(ByteOrder.nativeOrder())
        : page;
  }

  synchronized void releasePages(List<ByteBuffer> pages) {
    freePages.addAll(pages);
  }
}
