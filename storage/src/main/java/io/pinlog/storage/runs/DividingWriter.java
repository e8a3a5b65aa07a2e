package io.pinlog.storage.runs;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes entries, which arrive in key order. Records become runs of consecutive slot ranges. A
 * purge then rewrites only the runs of a deleted stream's slot, and a split drops those of the
 * other half.
 */
final class DividingWriter {
  /** A run ends only at a multiple of this fraction of the store's slots. */
  private static final int MAX_RUN_COUNT = 16;

  private final StoreFiles files;
  private final RunKind kind;
  private final long hashSeed;
  private final long minLogIndex;
  private final long maxLogIndex;
  private final int slotsPerUnit;
  private final List<RunFile> finishedRuns = new ArrayList<>();
  private RunWriter writer;
  private SlotRange remainingSlots;
  private int lastSlot;

  /** {@code slots} cover all chunks, and are a part of {@code storeSlots}. */
  DividingWriter(
      StoreFiles files,
      RunKind kind,
      long hashSeed,
      SlotRange storeSlots,
      SlotRange slots,
      long minLogIndex,
      long maxLogIndex) {
    this.files = files;
    this.kind = kind;
    this.hashSeed = hashSeed;
    this.minLogIndex = minLogIndex;
    this.maxLogIndex = maxLogIndex;
    slotsPerUnit = Math.max(1, Slots.countSlots(storeSlots) / MAX_RUN_COUNT);
    remainingSlots = slots;
    writer = createWriter();
  }

  /** Returns the size of the entries read, which is below {@code maxBytes} after the last one. */
  long copyEntries(Cursor entries, EntryFilter filter, long maxBytes) throws IOException {
    return filter.copyEntries(entries, maxBytes, this::addEntry);
  }

  void addEntry(Cursor entry) throws IOException {
    if (kind == RunKind.RECORDS) {
      int slot = ChunkReader.getSlot(entry);
      int boundary = slot / slotsPerUnit * slotsPerUnit;
      // The size of a flush bounds the number of files.
      if (boundary > lastSlot && writer.getSizeBytes() > files.environment.getMaxMemtableBytes()) {
        finishRun(boundary);
      }
      lastSlot = slot;
    }
    writer.addEntry(entry);
  }

  /** Returns the durable runs since the last call, which end before the last entry. */
  List<RunFile> takeFinishedRuns() {
    List<RunFile> runs = List.copyOf(finishedRuns);
    finishedRuns.clear();
    return runs;
  }

  /** Like {@link #takeFinishedRuns}, with all entries. */
  List<RunFile> finishRuns() throws IOException {
    finishedRuns.addAll(writer.finishRun(remainingSlots, minLogIndex, maxLogIndex));
    return takeFinishedRuns();
  }

  /** Deletes the runs that have not been taken. */
  void discardRuns() throws IOException {
    List<RunFile> runs = takeFinishedRuns();
    RunFile.releaseRuns(runs);
    files.deleteRuns(runs);
    writer.discardRun();
  }

  private void finishRun(int boundary) throws IOException {
    finishedRuns.addAll(
        writer.finishRun(
            Slots.createRange(remainingSlots.getStart(), boundary), minLogIndex, maxLogIndex));
    remainingSlots = Slots.createRange(boundary, remainingSlots.getEnd());
    writer = createWriter();
  }

  private RunWriter createWriter() {
    return new RunWriter(files, kind, hashSeed, RunOrigin.MERGE);
  }
}
