package io.pinlog.storage.runs;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.RequestIds;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.file.RunKind;
import io.pinlog.storage.runs.file.RunSet;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the request IDs of imported records. It merges its runs as a store would, a little with
 * each chunk, so that the new state does not start with hundreds of them.
 */
final class StagedRequests {
  /** The size of a run that is sorted in memory. */
  private static final int BUFFER_BLOCK_COUNT = 1024;

  /** An item is merged about once for each fourfold growth, so this keeps up with any partition. */
  private static final int MERGED_BYTES_PER_ITEM = 8 * RequestIds.ITEM_BYTES;

  private record Work(List<RunFile> inputs, Cursor entries, RunWriter writer) {}

  private final StoreFiles files;
  private final StagedRuns staged;
  private final SlotRange slots;
  private final StoreOptions options;
  private final EntryFilter allEntries;

  /** The hash and the location of each item that has not been written. */
  private long[] pairs = new long[0];

  private int pairCount;
  private long newItemCount;
  private @Nullable Work work;

  StagedRequests(StoreFiles files, StagedRuns staged, SlotRange slots) {
    this.files = files;
    this.staged = staged;
    this.slots = slots;
    options = files.environment.options;
    allEntries = new EntryFilter(List.of(), staged.hashSeed, null);
  }

  void addChunk(Cursor chunk) throws IOException {
    long streamHash =
        RunKeys.hashKey(
            chunk.keyBytes,
            chunk.keyOffset,
            ChunkReader.getStreamKeyLength(chunk),
            staged.hashSeed);
    for (ChunkReader records = new ChunkReader(chunk); records.advanceRecord(); ) {
      long requestHash = RunKeys.hashRequestId(records.readRequestId(), streamHash);
      if (requestHash != 0) {
        pairs = Longs.ensureCapacity(pairs, 2 * pairCount + 2, pairs.length);
        pairs[2 * pairCount] = requestHash;
        pairs[2 * pairCount + 1] =
            RequestIds.createLocation(ChunkReader.getSlot(chunk), records.position);
        newItemCount++;
        if (++pairCount * RequestIds.ITEM_BYTES >= BUFFER_BLOCK_COUNT * options.blockBytes()) {
          writeBuffer();
        }
      }
    }
  }

  /** Afterwards the staged runs have every added request ID. */
  void writeBuffer() throws IOException {
    RunWriter writer = createWriter();
    try {
      writer.copyEntries(
          RequestIds.sortItems(pairs, pairCount, options.getEntryBytes()),
          allEntries,
          Long.MAX_VALUE);
      staged.addRuns(writer.finishRun(slots, Long.MAX_VALUE, 0));
      pairCount = 0;
    } finally {
      writer.discardRun();
    }
  }

  /** Does the merging that the items since the last call have earned. */
  void advanceMerges() throws IOException {
    long remainingBytes = newItemCount * MERGED_BYTES_PER_ITEM;
    newItemCount = 0;
    while (remainingBytes > 0) {
      Work current = work == null ? startMerge() : work;
      if (current == null) {
        return;
      }
      remainingBytes -= current.writer.copyEntries(current.entries, allEntries, remainingBytes);
      if (remainingBytes > 0) {
        staged.replaceRuns(current.inputs, current.writer.finishRun(slots, Long.MAX_VALUE, 0));
        work = null;
      }
    }
  }

  void discardMerge() throws IOException {
    if (work != null) {
      work.writer.discardRun();
      work = null;
    }
  }

  private @Nullable Work startMerge() {
    RunSet runs = new RunSet(staged.getRuns().getRuns(RunKind.REQUESTS));
    List<RunFile> inputs =
        new MergePlan(new Manifest(0, ByteString.EMPTY, staged.hashSeed, slots, runs), options)
            .selectInputs(RunKind.REQUESTS);
    if (!inputs.isEmpty()) {
      work =
          new Work(
              inputs,
              RequestIds.mergeRuns(
                  inputs, /* includesOldest= */ false, slots, options.getEntryBytes()),
              createWriter());
    }
    return work;
  }

  private RunWriter createWriter() {
    return new RunWriter(files, RunKind.REQUESTS, staged.hashSeed, RunOrigin.MERGE);
  }
}
