package io.pinlog.storage.runs.memtable;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The off-heap pages of a node's memtables. They are allocated on demand and reused. Thread-safe.
 */
public final class PagePool {
  final int pageBytes;

  private final Deque<ByteBuffer> freePages = new ArrayDeque<>();

  /** Creates a pool of pages of {@code pageBytes}, a power of two. */
  public PagePool(int pageBytes) {
    this.pageBytes = pageBytes;
  }

  /** Returns a page with undefined content. */
  ByteBuffer acquirePage() {
    ByteBuffer page;
    synchronized (this) {
      page = freePages.pollLast();
    }
    return page == null
        ? ByteBuffer.allocateDirect(pageBytes).order(ByteOrder.nativeOrder())
        : page;
  }

  synchronized void releasePages(List<ByteBuffer> pages) {
    freePages.addAll(pages);
  }
}
