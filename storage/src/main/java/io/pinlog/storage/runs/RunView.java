package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.QueueCache;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.MergingCursor;
import io.pinlog.storage.runs.file.RecordRange;
import io.pinlog.storage.runs.file.RunCursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.memtable.Memtable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** The state at one commit. */
final class RunView extends RunReader implements HistoryView {
  private static final int READ_BYTES = 256 << 10;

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
    checkOpen();
    try {
      store.state.checkReplaceable();
      store.files.verifyManifest();
      for (RunFile run : layout.runs.all) {
        run.verifyHeader();
        for (long offset = 0; offset < run.info.sizeBytes(); ) {
          int length = run.readVerifiedFrames(offset, READ_BYTES, /* uncached= */ true).remaining();
          offset += length;
          throttle.accept(length);
        }
      }
    } catch (IOException e) {
      throw store.files.createFailure(e);
    }
  }

  @Override
  public ByteString computeHash(LongConsumer throttle) {
    return new StateHasher(throttle).computeHash(this);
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
    checkOpen();
    List<Cursor> cursors = new ArrayList<>();
    for (RunFile run : layout.runs.records) {
      if (range.overlapsIndexes(run.info.minLogIndex(), run.info.maxLogIndex())) {
        cursors.add(new RunCursor(run, range.createChunkKey(), endKey));
      }
    }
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
