package io.pinlog.storage.runs;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKind;
import java.io.IOException;
import java.util.List;

/**
 * Writes chunks, which arrive in key order, as runs of consecutive slot ranges. A purge then
 * rewrites only the runs of a deleted stream's slot, and a split drops those of the other half.
 */
final class RecordRunWriter {
  /** A run ends only at a multiple of this fraction of the store's slots. */
  private static final int MAX_RUN_COUNT = 16;

  /** Bounds the number of files. */
  private static final int MIN_RUN_BLOCK_COUNT = 8 << 10;

  private final StoreFiles files;
  private final long hashSeed;
  private final long minLogIndex;
  private final long maxLogIndex;
  private final int slotsPerUnit;
  private RunWriter writer;
  private SlotRange remainingSlots;
  private int lastSlot;

  /** {@code slots} cover all chunks, and are a part of {@code storeSlots}. */
  RecordRunWriter(
      StoreFiles files,
      long hashSeed,
      SlotRange storeSlots,
      SlotRange slots,
      long minLogIndex,
      long maxLogIndex) {
    this.files = files;
    this.hashSeed = hashSeed;
    this.minLogIndex = minLogIndex;
    this.maxLogIndex = maxLogIndex;
    slotsPerUnit = Math.max(1, Slots.countSlots(storeSlots) / MAX_RUN_COUNT);
    remainingSlots = slots;
    writer = createWriter();
  }

  /** Returns the durable run that ends before {@code chunk}, if one does. */
  List<RunFile> finishRunBefore(Cursor chunk) throws IOException {
    int boundary = ChunkReader.getSlot(chunk) / slotsPerUnit * slotsPerUnit;
    if (boundary <= lastSlot
        || writer.getSizeBytes()
            < (long) MIN_RUN_BLOCK_COUNT * files.environment.options.blockBytes()) {
      return List.of();
    }
    List<RunFile> runs =
        writer.finishRun(
            Slots.createRange(remainingSlots.getStart(), boundary), minLogIndex, maxLogIndex);
    remainingSlots = Slots.createRange(boundary, remainingSlots.getEnd());
    writer = createWriter();
    return runs;
  }

  void addChunk(Cursor chunk) throws IOException {
    lastSlot = ChunkReader.getSlot(chunk);
    writer.addEntry(chunk);
  }

  /** Returns the last run, or nothing if it has no chunk. */
  List<RunFile> finishLastRun() throws IOException {
    return writer.finishRun(remainingSlots, minLogIndex, maxLogIndex);
  }

  /** Deletes the run that has not been finished. */
  void discardRun() throws IOException {
    writer.discardRun();
  }

  private RunWriter createWriter() {
    return new RunWriter(files, RunKind.RECORDS, hashSeed, RunOrigin.MERGE);
  }
}
