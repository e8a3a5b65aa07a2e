package io.pinlog.storage.runs;

import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.Table;
import io.pinlog.storage.runs.file.Block;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RequestIds;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.file.RunKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The entries at evenly spaced offsets of a run, from which its garbage and its stream types are
 * estimated. Unlike counters, a sample needs no stored state and costs a deletion nothing.
 */
final class RunSample {
  /** Stands for a run that cannot be read. */
  static final RunSample EMPTY = new RunSample(0);

  private static final int MIN_ENTRY_COUNT = 16;
  private static final int MAX_ENTRY_COUNT = 128;
  private static final int BLOCKS_PER_ENTRY = 32;

  /** The estimated size of the records of each stream type, deleted ones included. */
  final Map<String, Long> bytesByType = new HashMap<>();

  /** The size of the part of the run that each sampled entry represents. */
  private final long entryWeightBytes;

  /** For each entry that was live at the last estimate, the state key that shows its deletion. */
  private final List<byte[]> probeKeys = new ArrayList<>();

  private long garbageBytes;

  private RunSample(long entryWeightBytes) {
    this.entryWeightBytes = entryWeightBytes;
  }

  /** Reads past the caches. Records outside {@code slots} count for no stream type. */
  static RunSample readSample(RunFile run, SlotRange slots, int blockBytes) {
    long sizeBytes = run.info.sizeBytes();
    // The runs of one merge share its entries.
    int maxEntryCount =
        Math.clamp(
            (long) MAX_ENTRY_COUNT * Slots.countSlots(run.info.slots()) / Slots.countSlots(slots),
            MIN_ENTRY_COUNT,
            MAX_ENTRY_COUNT);
    int entryCount =
        Math.clamp(sizeBytes / BLOCKS_PER_ENTRY / blockBytes, MIN_ENTRY_COUNT, maxEntryCount);
    RunSample sample = new RunSample(sizeBytes / entryCount);
    Block summary = run.getSummary().block;
    int section = 0;
    for (int entryIndex = 0; entryIndex < entryCount; entryIndex++) {
      long offset = sizeBytes * (2L * entryIndex + 1) / (2L * entryCount);
      section = findFrame(summary, section, offset);
      Block index = run.readUncachedBlock(summary, section);
      int blockIndex = findFrame(index, 0, offset);
      sample.addBlock(
          run.info.kind(),
          run.readUncachedBlock(index, blockIndex),
          (double) (offset - index.getFrameOffset(blockIndex)) / index.getFrameBytes(blockIndex, 0),
          slots);
    }
    return sample;
  }

  /** Returns the size of what a merge could omit, given the state runs of {@code layout}. */
  long estimateGarbageBytes(RunKind kind, Layout layout) {
    int previousCount = probeKeys.size();
    // A record is garbage if its tombstone is present, and a state entry if its key is absent.
    probeKeys.removeIf(
        key -> layout.runs.containsKey(key, layout.hashSeed) == (kind == RunKind.RECORDS));
    garbageBytes += (previousCount - probeKeys.size()) * entryWeightBytes;
    return garbageBytes;
  }

  /**
   * Returns the first frame from {@code startIndex} that ends after {@code offset}, or the last.
   */
  private static int findFrame(Block index, int startIndex, long offset) {
    int frameIndex = startIndex;
    while (frameIndex + 1 < index.entryCount && index.getFrameEnd(frameIndex) <= offset) {
      frameIndex++;
    }
    return frameIndex;
  }

  /** Samples the entry at {@code fraction} of the block's bytes, and the types of all entries. */
  private void addBlock(RunKind kind, Block block, double fraction, SlotRange slots) {
    long totalBytes = 0;
    for (Cursor entry = block.openCursor(); entry.advanceEntry(); ) {
      totalBytes += entry.keyLength + entry.valueLength;
    }
    long remainingBytes = Math.clamp((long) (fraction * totalBytes), 0, totalBytes - 1);
    for (Cursor entry = block.openCursor(); entry.advanceEntry(); ) {
      int entryBytes = entry.keyLength + entry.valueLength;
      if (remainingBytes >= 0 && remainingBytes < entryBytes) {
        addEntry(kind, entry);
      }
      remainingBytes -= entryBytes;
      if (kind == RunKind.RECORDS && RunKeys.containsKey(slots, entry)) {
        String streamId = RunKeys.decodeStreamId(ChunkReader.copyStreamKey(entry));
        bytesByType.merge(
            StreamIds.getType(streamId), entryWeightBytes * entryBytes / totalBytes, Long::sum);
      }
    }
  }

  private void addEntry(RunKind kind, Cursor entry) {
    switch (kind) {
      case RECORDS -> probeKeys.add(RunKeys.createTombstoneKey(ChunkReader.copyStreamKey(entry)));
      case STATE -> {
        if (entry.keyBytes[entry.keyOffset] != Table.TOMBSTONES.id()) {
          probeKeys.add(entry.copyKey());
        }
      }
      // A cancellation is omitted together with the item that it cancels.
      case REQUESTS ->
          garbageBytes +=
              2
                  * entryWeightBytes
                  * RequestIds.countCancellations(entry)
                  * RequestIds.ITEM_BYTES
                  / entry.valueLength;
    }
  }
}
