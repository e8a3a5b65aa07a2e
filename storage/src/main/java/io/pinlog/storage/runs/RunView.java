package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.QueueCache;
import io.pinlog.storage.runs.file.ChainedCursor;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.MergingCursor;
import io.pinlog.storage.runs.file.RecordRange;
import io.pinlog.storage.runs.file.RunCursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.memtable.Memtable;
import java.io.IOException;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The state at one commit. */
final class RunView extends RunReader implements HistoryView {

  RunView(RunStore store, Commit commit) {
    super(store, commit);
  }

  @Override
  public long getAppliedIndex() {
    return commit.appliedIndex();
  }

  @Override
  public SubscriptionCursor scanChangeBytes(
      SubscriptionCursor cursor,
      long lastLogIndex,
      Predicate<String> streamFilter,
      BiPredicate<String, ByteString> visitor) {
    layout.active.expectRecordRead();
    return new ChangeScan(this, cursor, lastLogIndex, streamFilter, visitor).scanWindows();
  }

  @Override
  public void verifyFiles(LongConsumer throttle) {
    var _ = computeHash(throttle);
  }

  @Override
  public ByteString computeHash(LongConsumer throttle) {
    return scrubSlots(Slots.ALL, throttle);
  }

  @Override
  public ByteString scrubSlots(SlotRange slots, LongConsumer throttle) {
    checkOpen();
    store.state.checkReplaceable();
    try {
      return new StateScrubber(this, slots, throttle).scrubState();
    } catch (IOException e) {
      throw store.files.createFailure(e);
    }
  }

  @Override
  public void close() {
    releaseLayout();
  }

  /**
   * Returns the last log index of the oldest run with a record above {@code lowIndex}, or of {@code
   * recordCount} records of a memtable, or {@code lowIndex} if there is none. A window includes the
   * runs that overlap it, as those of a restored backup do.
   */
  long findWindowEnd(long lowIndex, int recordCount) {
    long highIndex = lowIndex;
    for (RunFile run : layout.runs.records) {
      if (highIndex == lowIndex || run.info.minLogIndex() < highIndex) {
        highIndex = Math.max(highIndex, run.info.maxLogIndex());
      }
    }
    for (Memtable.Snapshot content : getSnapshots()) {
      if (highIndex == lowIndex && content.maxLogIndex() > lowIndex) {
        highIndex = content.findLogIndex(lowIndex, recordCount);
      }
    }
    return highIndex;
  }

  /** Opens the chunks with a record in {@code range}. They may hold other records too. */
  Cursor openChunks(RecordRange range, byte[] endKey) {
    return openChunks(
        range, run -> true, run -> new RunCursor(run, range.createChunkKey(), endKey));
  }

  Cursor openChunks(
      RecordRange range, Predicate<RunFile> filter, Function<RunFile, Cursor> opener) {
    checkOpen();
    List<Cursor> cursors =
        ChainedCursor.openRuns(
            Stream.of(layout.runs.records)
                .filter(
                    run -> range.overlapsIndexes(run.info.minLogIndex(), run.info.maxLogIndex()))
                .filter(filter)
                .toList(),
            opener);
    getSnapshots()
        .forEach(content -> content.openChunkCursors(range, /* flushing= */ false, cursors));
    return MergingCursor.mergeCursors(cursors);
  }

  @Override
  int getValueLimit() {
    return commit.active().valueLimit();
  }

  @Override
  int getRowLimit() {
    return commit.active().rowLimit();
  }

  @Override
  Memtable.Snapshot getActiveSnapshot() {
    return commit.active();
  }

  @Override
  QueueCache getQueueCache() {
    return commit.queueCache();
  }
}
