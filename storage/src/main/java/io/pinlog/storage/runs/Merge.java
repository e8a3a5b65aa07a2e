package io.pinlog.storage.runs;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.storage.runs.file.ChainedCursor;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.MergingCursor;
import io.pinlog.storage.runs.file.RequestIds;
import io.pinlog.storage.runs.file.RunCursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces adjacent runs with one, in steps. Chunks are copied without decoding their records, and
 * those of a stream become adjacent.
 */
final class Merge {
  private static final int STEP_BLOCK_COUNT = 1024;

  /** The runs that a merge reads, to which it holds references, and its progress. */
  private record Work(
      List<RunFile> inputs,
      List<RunFile> retained,
      Cursor entries,
      EntryFilter filter,
      DividingWriter writer,
      @Nullable StorePurge purge) {}

  final RunStore store;

  private final RunKind kind;
  private @Nullable Work work;
  private boolean ended;

  Merge(RunStore store, RunKind kind) {
    this.store = store;
    this.kind = kind;
  }

  /** A merge must not take the space that the log and the flushes need. */
  static boolean hasSpace(RunStore store, long outputBytes) {
    return store.files.directory.getUsableBytes() > outputBytes + outputBytes / 4;
  }

  static long getStepBytes(RunStore store) {
    return (long) STEP_BLOCK_COUNT * store.files.environment.options.blockBytes();
  }

  /** Returns the size of the entries that the step has read. */
  synchronized long runStep() {
    if (ended || !store.state.isUsable()) {
      endMerge();
      return 0;
    }
    long stepLimit = getStepBytes(store);
    try {
      Work current = work == null ? startWork() : work;
      if (current == null || !hasSpace(store, stepLimit)) {
        endMerge();
        return stepLimit;
      }
      long stepBytes = current.writer().copyEntries(current.entries(), current.filter(), stepLimit);
      if (stepBytes < stepLimit) {
        installOutput(current);
        endMerge();
      }
      return stepBytes;
    } catch (IOException | RuntimeException e) {
      store.reportFailure(e);
      endMerge();
      return 0;
    }
  }

  synchronized boolean hasEnded() {
    return ended;
  }

  /** Releases the inputs, and deletes the output unless it is complete. */
  synchronized void endMerge() {
    Work current = work;
    ended = true;
    work = null;
    if (current != null) {
      RunFile.releaseRuns(current.retained());
      try {
        current.writer().discardRuns();
      } catch (IOException e) {
        store.reportFailure(e);
      }
    }
  }

  private @Nullable Work startWork() {
    synchronized (store.files) {
      Manifest manifest = store.files.getManifest();
      List<RunFile> inputs = store.files.getMergePlan().selectInputs(kind);
      if (inputs.isEmpty()) {
        return null;
      }
      List<RunFile> runs = manifest.runs().getRuns(kind);
      int start = runs.indexOf(inputs.getFirst());
      boolean omittingStreams = kind == RunKind.RECORDS && manifest.runs().hasTombstones();
      List<RunFile> retained =
          new ArrayList<>(kind == RunKind.STATE ? runs.subList(0, start + inputs.size()) : inputs);
      if (omittingStreams) {
        retained.addAll(manifest.runs().getRuns(RunKind.STATE));
      }
      // The slots are those of the manifest, because a crash can undo a later split.
      Cursor entries =
          kind == RunKind.REQUESTS
              ? RequestIds.mergeRuns(
                  inputs,
                  start == 0,
                  manifest.slots(),
                  store.files.environment.options.getEntryBytes())
              : MergingCursor.mergeCursors(
                  ChainedCursor.openRuns(
                      inputs.stream()
                          .filter(run -> Slots.overlapsRange(manifest.slots(), run.info.slots()))
                          .toList(),
                      RunCursor::new));
      boolean narrowing =
          kind != RunKind.REQUESTS
              && inputs.stream()
                  .anyMatch(run -> !Slots.containsRange(manifest.slots(), run.info.slots()));
      EntryFilter filter =
          new EntryFilter(
              runs.subList(0, start),
              manifest.hashSeed(),
              narrowing ? manifest.slots() : null,
              omittingStreams ? new LiveChunkFilter(store, manifest) : null);
      RunFile.retainRuns(retained);
      work =
          new Work(
              inputs,
              retained,
              entries,
              filter,
              createWriter(manifest, inputs),
              store.files.findStartedPurge());
      return work;
    }
  }

  private void installOutput(Work current) throws IOException {
    LiveChunkFilter liveChunks = current.filter().liveChunks();
    if (liveChunks != null) {
      liveChunks.saveCancellations();
    }
    store.installMergedRuns(current.inputs(), current.writer().finishRuns(), current.purge());
  }

  private DividingWriter createWriter(Manifest manifest, List<RunFile> inputs) {
    SlotRange inputSlots =
        Slots.createRange(
            inputs.stream().mapToInt(run -> run.info.slots().getStart()).min().orElseThrow(),
            inputs.stream().mapToInt(run -> run.info.slots().getEnd()).max().orElseThrow());
    List<RunFile> bounding = kind == RunKind.STATE ? List.of(inputs.getLast()) : inputs;
    return new DividingWriter(
        store.files,
        kind,
        manifest.hashSeed(),
        manifest.slots(),
        Slots.overlapsRange(manifest.slots(), inputSlots)
            ? Slots.intersectRanges(manifest.slots(), inputSlots)
            : manifest.slots(),
        bounding.stream().mapToLong(run -> run.info.minLogIndex()).min().orElseThrow(),
        bounding.stream().mapToLong(run -> run.info.maxLogIndex()).max().orElseThrow());
  }
}
