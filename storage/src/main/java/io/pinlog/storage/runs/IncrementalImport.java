package io.pinlog.storage.runs;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.StateImport;
import io.pinlog.core.replica.TransferRefusedException;
import io.pinlog.storage.runs.TransferChunks.RecordCursor;
import io.pinlog.storage.runs.TransferChunks.ResumePoint;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.RunCursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunInfo;
import io.pinlog.storage.runs.file.RunKind;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Receives an {@link IncrementalExport}. Its records become {@link StagedRuns}, which an abort
 * keeps. The commit adds them to the store's records, and replaces the state runs.
 */
final class IncrementalImport implements StateImport {
  private final RunStore store;
  private final StoreFiles files;
  private final long appliedIndex;
  private final ByteString descriptor;
  private final ImportSpace space;
  private final ResumePoint resumePoint;
  private StagedRuns staged;

  // Set by the header.
  private SlotRange slots = Slots.ALL;
  private @Nullable StagedRequests requests;
  private boolean resumable = true;

  /** The window whose records are being written, and the last of them. */
  private RecordCursor cursor;

  private @Nullable DividingWriter recordWriter;
  private @Nullable RunWriter stateWriter;

  /** The store's own state, and the entry that the last hash has matched. */
  private @Nullable RunView ownState;

  private @Nullable Cursor ownEntries;

  private byte lastType;
  private boolean ended;

  /** {@code keepsRecords} requires that all records of the store are flushed, and correct. */
  IncrementalImport(RunStore store, long appliedIndex, ByteString descriptor, boolean keepsRecords)
      throws IOException {
    this.store = store;
    this.appliedIndex = appliedIndex;
    this.descriptor = descriptor;
    files = store.files;
    space = new ImportSpace(files);
    Manifest base = files.getManifest();
    long baseIndex =
        keepsRecords && base.runs().records.length > 0 ? base.appliedIndex() : StagedRuns.NO_BASE;
    StagedRuns previous = files.findStagedRuns();
    // Waiting for a later state could deadlock: the sender may need this replica to commit.
    staged =
        previous != null
                && previous.minAppliedIndex <= appliedIndex
                && (previous.baseIndex == baseIndex || previous.baseIndex == StagedRuns.NO_BASE)
            ? previous
            : startStaging(baseIndex);
    cursor = staged.cursor;
    resumePoint =
        new ResumePoint(
            keepsRecords && store.stateEntriesReusable ? base.appliedIndex() : 0,
            files.environment.drawRandomLong(),
            cursor);
    store.addOpenTransfers(1);
  }

  @Override
  public byte[] getResumePoint() {
    return resumePoint.encodePoint();
  }

  @Override
  public void writeChunk(byte[] chunk) {
    ByteBuffer source;
    try {
      source = TransferChunks.decodeChunk(chunk);
    } catch (CorruptDataException e) {
      throw new TransferRefusedException(String.valueOf(e.getMessage()), e);
    }
    int sizeBytes = source.remaining();
    if (lastType != 0) {
      space.takeBytes(sizeBytes);
    }
    runStep(() -> readContent(source));
  }

  @Override
  public void commitImport() {
    checkState(!ended, "The import has ended");
    if (lastType != TransferChunks.END) {
      throw new TransferRefusedException("the transfer ended before its last chunk");
    }
    List<RunFile> stateRuns = new ArrayList<>();
    try {
      runStep(
          () -> {
            if (stateWriter != null) {
              stateRuns.addAll(stateWriter.finishRun(slots, 0, appliedIndex));
            }
            requireNonNull(requests).discardMerge();
          });
      store.replaceState(
          new Manifest(
              appliedIndex,
              descriptor,
              staged.hashSeed,
              slots,
              staged.getRuns().addRuns(stateRuns)),
          /* keepsRecords= */ staged.baseIndex != StagedRuns.NO_BASE);
    } catch (CorruptDataException e) {
      runStep(() -> files.deleteRuns(stateRuns));
      throw e;
    } finally {
      RunFile.releaseRuns(stateRuns);
    }
    endImport();
  }

  @Override
  public void abortImport() {
    if (ended) {
      return;
    }
    try {
      if (resumable) {
        finishRecords();
      }
      if (recordWriter != null) {
        recordWriter.discardRuns();
      }
      if (stateWriter != null) {
        stateWriter.discardRun();
      }
      if (requests != null) {
        requests.discardMerge();
      }
      if (!resumable) {
        files.setStagedRuns(null);
      }
    } catch (IOException e) {
      throw files.createFailure(e);
    } finally {
      endImport();
    }
  }

  private interface Step {
    void run() throws IOException;
  }

  /** After a failure, the staged runs no longer match the cursor. */
  private void runStep(Step step) {
    try {
      step.run();
    } catch (CorruptDataException | BufferUnderflowException e) {
      resumable = false;
      throw new TransferRefusedException("the received data is damaged: " + e, e);
    } catch (IOException e) {
      resumable = false;
      throw files.createFailure(e);
    }
  }

  private void readContent(ByteBuffer source) throws IOException {
    byte type = source.get();
    if (type < lastType
        || (type == TransferChunks.HEADER) != (lastType == 0)
        || type > TransferChunks.END) {
      throw new CorruptDataException("Chunk type %d follows type %d".formatted(type, lastType));
    }
    switch (type) {
      case TransferChunks.HEADER -> readHeader(source);
      case TransferChunks.RECORDS -> readRecords(source);
      default -> readState(source);
    }
    lastType = type;
  }

  private void readHeader(ByteBuffer source) throws IOException {
    slots = RunInfo.decodeSlots(source);
    long expectedBytes = source.getLong();
    if (source.hasRemaining() && !source.equals(ByteBuffer.wrap(getResumePoint()))) {
      throw new TransferRefusedException("the sender continues an earlier import");
    }
    space.reserveBytes(expectedBytes, /* required= */ true);
    if (!source.hasRemaining()) {
      resumable = false;
      staged = startStaging(StagedRuns.NO_BASE);
      cursor = staged.cursor;
    }
    staged.minAppliedIndex = appliedIndex;
    requests = new StagedRequests(files, staged, slots);
  }

  private void readRecords(ByteBuffer source) throws IOException {
    long lowIndex = source.getLong();
    long highIndex = source.getLong();
    if (lowIndex != cursor.lowIndex()) {
      finishWindow();
    }
    if (lowIndex != cursor.lowIndex()) {
      // Windows without a live record leave no trace.
      cursor = RecordCursor.createAfter(lowIndex);
    }
    for (Cursor chunk = TransferChunks.openEntries(source); chunk.advanceEntry(); ) {
      if (recordWriter == null) {
        // A window that is resumed continues in the slot of its last key, or later.
        SlotRange remaining = Slots.createRange(ChunkReader.getSlot(chunk), slots.getEnd());
        recordWriter =
            new DividingWriter(
                files,
                RunKind.RECORDS,
                staged.hashSeed,
                slots,
                cursor.lastKey().isEmpty() ? slots : remaining,
                lowIndex + 1,
                highIndex);
      }
      recordWriter.addEntry(chunk);
      saveRecords(recordWriter.takeFinishedRuns());
      requireNonNull(requests).addChunk(chunk);
      cursor =
          new RecordCursor(
              lowIndex,
              highIndex,
              ByteString.copyFrom(chunk.keyBytes, chunk.keyOffset, chunk.keyLength));
    }
    requireNonNull(requests).advanceMerges();
  }

  private void readState(ByteBuffer source) throws IOException {
    if (stateWriter == null) {
      finishWindow();
      stateWriter = new RunWriter(files, RunKind.STATE, staged.hashSeed, RunOrigin.TRANSFER);
    }
    for (Cursor entry = TransferChunks.openEntries(source); entry.advanceEntry(); ) {
      if (entry.compareKey(TransferChunks.HASHES_KEY) != 0) {
        stateWriter.addEntry(entry);
        continue;
      }
      for (int end = Long.BYTES; end <= entry.valueLength; end += Long.BYTES) {
        stateWriter.addEntry(
            findOwnEntry(Bytes.getLong(entry.valueBytes, entry.valueOffset + end - Long.BYTES)));
      }
    }
  }

  /** The hashes are in key order. The entries that they skip have been changed or deleted. */
  private Cursor findOwnEntry(long hash) {
    String problem = "is missing";
    try {
      if (ownEntries == null) {
        ownState = new RunView(store, store.state.retainCommit());
        ownEntries = ownState.openAllEntries(RunCursor::new);
      }
      while (ownEntries.advanceEntry()) {
        if (!ownEntries.deleted && resumePoint.hashEntry(ownEntries) == hash) {
          return ownEntries;
        }
      }
    } catch (CorruptDataException e) {
      problem = "is unreadable: " + e.getMessage();
    }
    store.stateEntriesReusable = false;
    throw new TransferRefusedException("a state entry that the sender expects " + problem);
  }

  private void finishWindow() throws IOException {
    cursor = RecordCursor.createAfter(cursor.highIndex());
    finishRecords();
  }

  private void finishRecords() throws IOException {
    if (recordWriter != null) {
      saveRecords(recordWriter.finishRuns());
      recordWriter = null;
    }
  }

  /** {@code runs} end at the cursor. */
  private void saveRecords(List<RunFile> runs) throws IOException {
    if (!runs.isEmpty()) {
      staged.addRuns(runs);
      requireNonNull(requests).writeBuffer();
      staged.cursor = cursor;
      if (resumable) {
        staged.saveProgress();
      }
    }
  }

  private StagedRuns startStaging(long baseIndex) throws IOException {
    Manifest base = files.getManifest();
    StagedRuns next =
        baseIndex == StagedRuns.NO_BASE
            ? new StagedRuns(
                files, baseIndex, files.environment.drawRandomLong(), RecordCursor.createAfter(-1))
            : new StagedRuns(
                files,
                baseIndex,
                base.hashSeed(),
                RecordCursor.createAfter(
                    Stream.of(base.runs().records)
                        .mapToLong(run -> run.info.maxLogIndex())
                        .max()
                        .orElseThrow()));
    files.setStagedRuns(next);
    return next;
  }

  private void endImport() {
    ended = true;
    if (ownState != null) {
      ownState.close();
    }
    space.releaseBytes();
    store.addOpenTransfers(-1);
  }
}
