package io.pinlog.storage.runs;

import io.pinlog.api.v1.SlotRange;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.MergingCursor;
import io.pinlog.storage.runs.file.RecordRange;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.file.RunKind;
import io.pinlog.storage.runs.memtable.Memtable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Writes the frozen memtables of one store as runs, in order. Its monitor covers a flush. */
final class Flusher {
  private static final byte[] FIRST_KEY = {0};
  private static final byte[] END_KEY = {RunKeys.TABLE_COUNT};

  private static final long STEP_BYTES = 512 << 10;

  /** About twice a step's CPU time, so an unhurried flush takes a third of a core. */
  private static final long PAUSE_NANOS = 4_000_000;

  private final RunStore store;

  /** The callers that wait for the running flush, or run it themselves. */
  private final AtomicInteger waiterCount = new AtomicInteger();

  Flusher(RunStore store) {
    this.store = store;
  }

  /** Returns whether a memtable was flushed. A failure is reported to the store. */
  boolean flushOldest() {
    waiterCount.incrementAndGet();
    try {
      return flushInBackground();
    } finally {
      waiterCount.decrementAndGet();
    }
  }

  /**
   * Like {@link #flushOldest}, but pauses between steps unless something waits for it. At full
   * speed, flushes take cores from requests in bursts (journal/tail-latency.md).
   */
  synchronized boolean flushInBackground() {
    if (!store.state.isUsable()) {
      return false;
    }
    Layout layout = store.state.retainCommit().layout();
    try {
      if (!layout.frozen.isEmpty()) {
        flushMemtable(layout, layout.frozen.getFirst());
      }
      return !layout.frozen.isEmpty();
    } catch (IOException | RuntimeException e) {
      store.reportFailure(e);
      return false;
    } finally {
      layout.references.release();
    }
  }

  /** Flushes every frozen memtable on the calling thread. */
  void flushAll() {
    while (flushOldest()) {
      // Each call flushes one.
    }
  }

  private void flushMemtable(Layout layout, Layout.Frozen frozen) throws IOException {
    Memtable.Snapshot content = frozen.content();
    EntryFilter filter = new EntryFilter(List.of(layout.runs.state), layout.hashSeed, null);
    RunOrigin origin =
        content.memtable().recordReadExpected ? RunOrigin.FLUSH : RunOrigin.UNREAD_FLUSH;
    List<RunFile> runs = new ArrayList<>();
    boolean mayBeInManifest = false;
    try {
      // The request IDs read the rows sequentially, which loads them for the records.
      for (RunKind kind : RunKind.ALL.reversed()) {
        RunWriter writer = new RunWriter(store.files, kind, layout.hashSeed, origin);
        try {
          Cursor entries = openCursor(kind, content);
          while (writer.copyEntries(entries, filter, STEP_BYTES) >= STEP_BYTES) {
            if (waiterCount.get() == 0) {
              store.files.environment.pauseFlush(PAUSE_NANOS);
            }
          }
          SlotRange slots = store.files.getManifest().slots();
          runs.addAll(
              kind == RunKind.STATE
                  ? writer.finishRun(slots, 0, frozen.appliedIndex())
                  : writer.finishRun(slots, content.minLogIndex(), content.maxLogIndex()));
        } finally {
          writer.discardRun();
        }
      }
      synchronized (store.files) {
        store.state.checkUsable();
        mayBeInManifest = true;
        store.saveRuns(
            new Manifest(
                frozen.appliedIndex(),
                frozen.descriptor(),
                layout.hashSeed,
                frozen.slots(),
                store.files.getManifest().runs().addRuns(runs)),
            /* flushedCount= */ 1);
      }
    } catch (IOException | RuntimeException e) {
      RunFile.releaseRuns(runs);
      if (!mayBeInManifest) {
        store.files.deleteRuns(runs);
      }
      throw e;
    }
    content.memtable().flushedRuns = runs;
    store.files.environment.flushedBytes.addAndGet(RunFile.sumSizes(runs));
  }

  private Cursor openCursor(RunKind kind, Memtable.Snapshot content) {
    Memtable memtable = content.memtable();
    List<Cursor> cursors = new ArrayList<>();
    switch (kind) {
      case STATE -> memtable.values.openCursors(FIRST_KEY, END_KEY, content.valueLimit(), cursors);
      case RECORDS -> content.openChunkCursors(RecordRange.ALL, /* flushing= */ true, cursors);
      case REQUESTS ->
          cursors.add(
              memtable.records.openRequestCursor(
                  content.rowLimit(), store.files.environment.options.getEntryBytes()));
    }
    return MergingCursor.mergeCursors(cursors);
  }
}
