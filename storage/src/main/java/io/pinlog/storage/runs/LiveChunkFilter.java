package io.pinlog.storage.runs;

import com.google.common.primitives.Longs;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.RequestIds;
import io.pinlog.storage.runs.file.RunKeys;
import java.io.IOException;

/**
 * Omits the chunks of deleted streams from a merge of records. An item of a requests run does not
 * name its stream, so the filter also writes a cancellation for each request ID that it omits.
 */
final class LiveChunkFilter {
  /** The size of a run of cancellations, which is sorted in memory. */
  private static final int BUFFER_BLOCK_COUNT = 1024;

  private final RunStore store;
  private final Manifest manifest;

  private byte[] streamKey = Bytes.EMPTY;
  private boolean deleted;

  /** The hash and the location of each cancellation that has not been written. */
  private long[] pairs = new long[0];

  private int pairCount;

  /** Only the tombstones of {@code manifest} count, because a crash can undo later ones. */
  LiveChunkFilter(RunStore store, Manifest manifest) {
    this.store = store;
    this.manifest = manifest;
  }

  boolean isLive(Cursor chunk) throws IOException {
    if (!ChunkReader.hasStreamKey(chunk, streamKey)) {
      streamKey = ChunkReader.copyStreamKey(chunk);
      deleted =
          manifest.runs().containsKey(RunKeys.createTombstoneKey(streamKey), manifest.hashSeed());
    }
    if (deleted) {
      addCancellations(chunk);
    }
    return !deleted;
  }

  /** Must precede the installation of the merge. Repeating a cancellation is harmless. */
  void saveCancellations() throws IOException {
    if (pairCount == 0) {
      return;
    }
    RunWriter.installRequestIds(store, manifest.hashSeed(), manifest.slots(), pairs, pairCount);
    pairCount = 0;
  }

  private void addCancellations(Cursor chunk) throws IOException {
    long streamHash = RunKeys.hashKey(streamKey, 0, streamKey.length, manifest.hashSeed());
    int slot = RunKeys.decodeSlot(streamKey);
    int maxPairCount =
        BUFFER_BLOCK_COUNT * store.files.environment.options.blockBytes() / RequestIds.ITEM_BYTES;
    for (ChunkReader records = new ChunkReader(chunk); records.advanceRecord(); ) {
      long requestHash = RunKeys.hashRequestId(records.readRequestId(), streamHash);
      if (requestHash != 0) {
        pairs = Longs.ensureCapacity(pairs, 2 * pairCount + 2, pairs.length);
        pairs[2 * pairCount] = requestHash;
        pairs[2 * pairCount + 1] = RequestIds.createCancellation(slot, records.position);
        if (++pairCount == maxPairCount) {
          saveCancellations();
        }
      }
    }
  }
}
