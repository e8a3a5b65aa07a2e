package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import io.pinlog.api.HeadCache;
import io.pinlog.core.history.StreamKey;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.memtable.MemtableKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the memory that announced appends will need. An append follows three chains of cache
 * misses. Taking one step of each chain for many appends at a time lets the processor overlap them.
 */
final class AppendPrefetcher {
  private static final int WINDOW_SIZE = 32;

  /** Each window waits for the disk once, which costs more than overflowing the L1 cache. */
  private static final int DISK_BOUND_WINDOW_SIZE = 512;

  /** An announced record, and what was computed for it. */
  static final class Append {
    final StreamKey stream;
    final ByteString requestId;
    byte[] streamKey = Bytes.EMPTY;
    long streamHash;
    long requestHash;

    /** False if the filters in memory exclude the request ID from all runs. */
    boolean requestMayBeStored;

    private int keyAddress = MemtableKeys.NONE;

    /** The preceding record of the same append, which has loaded the stream's memory. */
    private final @Nullable Append previous;

    private Append(StreamKey stream, ByteString requestId, @Nullable Append previous) {
      this.previous = previous;
      this.stream = stream;
      this.requestId = requestId;
    }
  }

  /** Java has no prefetch instruction, and the compiler would remove a load without a use. */
  long loadedSum;

  private final StoreFiles files;
  private final Layout layout;
  private final HeadCache headCache;
  private Append[] appends = new Append[0];
  private int appendCount;
  private int takenCount;
  private int prefetchedCount;

  AppendPrefetcher(StoreFiles files, Layout layout, HeadCache headCache) {
    this.files = files;
    this.layout = layout;
    this.headCache = headCache;
  }

  @SuppressWarnings("ReferenceEquality")
  void announceAppend(StreamKey stream, ByteString requestId) {
    if (takenCount > 0) {
      appendCount = 0;
      takenCount = 0;
      prefetchedCount = 0;
    }
    if (appendCount == appends.length) {
      appends = Arrays.copyOf(appends, WINDOW_SIZE + 2 * appendCount);
    }
    Append last = appendCount == 0 ? null : appends[appendCount - 1];
    appends[appendCount++] =
        new Append(stream, requestId, last != null && last.stream == stream ? last : null);
  }

  /**
   * Returns the first record of the next announced append, if it has this instance of {@code
   * stream}.
   */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Append takeAppend(StreamKey stream) {
    // A refused append leaves its later records.
    while (takenCount < appendCount && appends[takenCount].previous != null) {
      takenCount++;
    }
    return takenCount < appendCount && appends[takenCount].stream == stream ? takeNext() : null;
  }

  /** Returns the next announced record, if it has both of these instances. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Append takeRecord(@Nullable StreamKey stream, ByteString requestId) {
    return takenCount < appendCount
            && appends[takenCount].stream == stream
            && appends[takenCount].requestId == requestId
        ? takeNext()
        : null;
  }

  private Append takeNext() {
    if (takenCount >= prefetchedCount) {
      int windowSize = files.directory.isDiskBound() ? DISK_BOUND_WINDOW_SIZE : WINDOW_SIZE;
      prefetchedCount = Math.min(appendCount, takenCount + windowSize);
      prefetchWindow(Arrays.copyOfRange(appends, takenCount, prefetchedCount));
    }
    return appends[takenCount++];
  }

  private void prefetchWindow(Append[] window) {
    long[] requestHashes = computeHashes(window);
    loadedSum += loadSlots(window) + loadEntries(window) + loadLastRows(window);
    boolean prefetching = window.length > 1 && files.directory.isDiskBound();
    int[] indexes = new int[window.length];
    for (RunFile run : layout.runs.requests) {
      int candidateCount = run.requestFilter.selectCandidates(requestHashes, indexes);
      for (int candidate = 0; candidate < candidateCount; candidate++) {
        Append append = window[indexes[candidate]];
        append.requestMayBeStored = true;
        if (prefetching && append.requestHash != 0) {
          run.requestFilter.prefetchLookup(append.requestHash);
        }
      }
    }
    if (prefetching) {
      prefetchStoredHeads(window);
    }
  }

  /** Returns the hashes of the request IDs. */
  private long[] computeHashes(Append[] window) {
    long[] requestHashes = new long[window.length];
    for (int index = 0; index < window.length; index++) {
      Append append = window[index];
      if (append.previous == null) {
        append.streamKey = RunKeys.createKey(RunKeys.STREAM_TABLE, append.stream.toBytes());
        append.streamHash =
            RunKeys.hashKey(append.streamKey, 0, append.streamKey.length, layout.hashSeed);
      } else {
        append.streamHash = append.previous.streamHash;
      }
      append.requestHash = RunKeys.hashRequestId(append.requestId, append.streamHash);
      requestHashes[index] = append.requestHash;
    }
    return requestHashes;
  }

  private long loadSlots(Append[] window) {
    long sum = 0;
    for (Append append : window) {
      sum +=
          headCache.prefetchSlots(append.streamHash)
              + layout.active.keys.index.prefetchSlot(append.streamHash)
              + layout.active.records.requestIndex.prefetchSlot(append.requestHash);
    }
    return sum;
  }

  private long loadEntries(Append[] window) {
    MemtableKeys keys = layout.active.keys;
    long sum = 0;
    for (Append append : window) {
      if (append.previous != null) {
        continue;
      }
      sum += headCache.prefetchEntry(append.streamHash);
      append.keyAddress = keys.index.findAddress(append.streamHash, MemtableKeys.NONE);
      sum +=
          append.keyAddress == MemtableKeys.NONE
              ? 0
              : keys.prefetchKey(append.keyAddress, append.streamKey.length);
    }
    return sum;
  }

  private long loadLastRows(Append[] window) {
    long sum = 0;
    for (Append append : window) {
      if (append.keyAddress != MemtableKeys.NONE) {
        int row = layout.active.keys.getLink(append.keyAddress, MemtableKeys.LAST_ROW);
        sum += row == MemtableKeys.NONE ? 0 : layout.active.records.getContentLength(row);
      }
    }
    return sum;
  }

  private void prefetchStoredHeads(Append[] window) {
    List<Append> misses = new ArrayList<>();
    for (Append append : window) {
      if (append.previous == null
          && append.keyAddress == MemtableKeys.NONE
          && headCache.findState(append.streamKey, append.streamHash) == null) {
        misses.add(append);
      }
    }
    LookupPrefetcher.prefetchStates(layout.runs.state, misses);
  }
}
