package io.pinlog.storage.runs.file;

import java.util.List;

/** Merges cursors with a binary heap. Of several entries with one key, only the newest is kept. */
public final class MergingCursor extends Cursor {
  private final Cursor[] sources;

  /** The indexes of the sources that have an entry. */
  private final int[] heap;

  private int heapSize = -1;

  private MergingCursor(List<? extends Cursor> sources) {
    this.sources = sources.toArray(new Cursor[0]);
    heap = new int[sources.size()];
  }

  /** Merges {@code sources}, which are ordered from oldest to newest. */
  public static Cursor mergeCursors(List<? extends Cursor> sources) {
    return sources.size() == 1 ? sources.getFirst() : new MergingCursor(sources);
  }

  @Override
  public boolean advanceEntry() {
    if (heapSize < 0) {
      buildHeap();
    } else if (heapSize > 0) {
      advanceSource(0);
    }
    if (heapSize == 0) {
      return false;
    }
    setEntry(sources[heap[0]]);
    for (int child = 1; child <= 2; child++) {
      while (child < heapSize && compareKey(sources[heap[child]]) == 0) {
        advanceSource(child);
      }
    }
    return true;
  }

  private void buildHeap() {
    heapSize = 0;
    for (int index = 0; index < sources.length; index++) {
      if (sources[index].advanceEntry()) {
        heap[heapSize++] = index;
      }
    }
    for (int node = heapSize / 2 - 1; node >= 0; node--) {
      siftDown(node);
    }
  }

  /** Advances the root or one of its children, whose replacement never has to move up. */
  private void advanceSource(int node) {
    if (!sources[heap[node]].advanceEntry()) {
      heap[node] = heap[--heapSize];
    }
    siftDown(node);
  }

  private void siftDown(int startNode) {
    int node = startNode;
    int source = heap[node];
    for (int child = 2 * node + 1; child < heapSize; child = 2 * node + 1) {
      if (child + 1 < heapSize && isBefore(heap[child + 1], heap[child])) {
        child++;
      }
      if (isBefore(source, heap[child])) {
        break;
      }
      heap[node] = heap[child];
      node = child;
    }
    heap[node] = source;
  }

  private boolean isBefore(int left, int right) {
    int order = sources[left].compareKey(sources[right]);
    return order < 0 || (order == 0 && left > right);
  }
}
