package io.pinlog.local.load;

import java.util.Arrays;

/** Maps a workload's stream IDs to their indexes, in 8 bytes per stream. Immutable. */
final class StreamIdIndex {
  private final Workload workload;

  /** Sorted. Each has the hash code of a stream ID in its upper half, and the index below. */
  private final long[] entries;

  StreamIdIndex(Workload workload, int streamCount) {
    this.workload = workload;
    entries = new long[streamCount];
    Arrays.parallelSetAll(entries, index -> createEntry(workload.getStreamId(index), index));
    Arrays.parallelSort(entries);
  }

  /** Returns -1 if the workload has no stream {@code streamId}. */
  int findStreamIndex(String streamId) {
    int searchResult = Arrays.binarySearch(entries, createEntry(streamId, 0));
    for (int index = searchResult < 0 ? ~searchResult : searchResult;
        index < entries.length && entries[index] >> Integer.SIZE == streamId.hashCode();
        index++) {
      if (workload.getStreamId((int) entries[index]).equals(streamId)) {
        return (int) entries[index];
      }
    }
    return -1;
  }

  private static long createEntry(String streamId, int streamIndex) {
    return (long) streamId.hashCode() << Integer.SIZE | streamIndex;
  }
}
