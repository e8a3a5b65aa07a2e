package io.pinlog.storage.runs;

import com.google.common.collect.Sets;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.RunCursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.file.RunKind;
import io.pinlog.storage.runs.file.RunSet;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Removes from the files of one store everything that it had deleted at an applied index. Once that
 * index is durable, all state runs are merged, and each run of records is rewritten if it holds a
 * deleted stream or the other half of a split. The monitor of the store's files guards the fields.
 */
final class StorePurge {
  private static final int STEP_BLOCK_COUNT = 1024;

  final long purgeNumber;

  private final RunStore store;
  private final long appliedIndex;

  /** The runs of records that may hold a deleted stream, and where the scan of each continues. */
  private final SequencedMap<RunFile, byte[]> scanKeys = new LinkedHashMap<>();

  private final Set<RunFile> runsToRewrite = new LinkedHashSet<>();
  private boolean started;

  /** The slots with a tombstone. Only the scans use it. */
  private @Nullable BitSet tombstoneSlots;

  StorePurge(RunStore store, long purgeNumber) {
    this.store = store;
    this.purgeNumber = purgeNumber;
    appliedIndex = store.getAppliedIndex();
  }

  /** Returns whether a merge that starts now omits all that the purge must remove. */
  boolean hasStarted() {
    return started;
  }

  boolean isComplete() {
    return started && scanKeys.isEmpty() && runsToRewrite.isEmpty();
  }

  Set<RunFile> getRunsToRewrite() {
    return runsToRewrite;
  }

  long getRemainingBytes() {
    return RunFile.sumSizes(List.copyOf(Sets.union(scanKeys.keySet(), runsToRewrite)));
  }

  void startIfDurable(Manifest manifest) {
    if (!started && manifest.appliedIndex() >= appliedIndex) {
      started = true;
      manifest.runs().all.forEach(run -> addRun(run, manifest.slots()));
    }
  }

  /** Follows a merge. {@code filtered} tells whether it began after the purge had started. */
  void replaceRuns(List<RunFile> inputs, List<RunFile> outputs, boolean filtered) {
    boolean affected = runsToRewrite.removeAll(inputs);
    affected |= scanKeys.keySet().removeAll(inputs);
    for (RunFile output : outputs) {
      // A state entry is omitted only by a merge that includes the run with its deletion.
      boolean partial =
          output.info.kind() == RunKind.STATE
              && runsToRewrite.stream().anyMatch(run -> run.info.kind() == RunKind.STATE);
      if (affected && (partial || !filtered)) {
        addRun(output, store.files.getManifest().slots());
      }
    }
  }

  /** Scans a part of one run of records, without holding the monitor while it reads. */
  void runScanStep(Commit commit) {
    Map.Entry<RunFile, byte[]> scan;
    synchronized (store.files) {
      scan = scanKeys.firstEntry();
      if (scan == null) {
        return;
      }
      store.files.environment.purgeScans.addStore(store);
      // An earlier layout may lack the run, or some tombstones.
      if (!commit.layout().runs.equals(store.files.getManifest().runs())) {
        return;
      }
    }
    try {
      scanRun(commit.layout(), scan.getKey(), scan.getValue());
    } catch (CorruptDataException e) {
      // The merge meets the damage too, and reports it.
      finishScan(scan.getKey(), /* rewriting= */ true);
    }
  }

  private void addRun(RunFile run, SlotRange slots) {
    switch (run.info.kind()) {
      case STATE -> runsToRewrite.add(run);
      case RECORDS -> {
        if (Slots.containsRange(slots, run.info.slots())) {
          scanKeys.put(run, RunKeys.createSlotKey(0));
          store.files.environment.purgeScans.addStore(store);
        } else {
          runsToRewrite.add(run);
        }
      }
      // These hold only hashes and positions.
      case REQUESTS -> {}
    }
  }

  /** Reads only the slots with a tombstone, so that a few deletions cost a few blocks per run. */
  private void scanRun(Layout layout, RunFile run, byte[] startKey) {
    BitSet slots = getTombstoneSlots(layout.runs);
    int blockBytes = store.files.environment.options.blockBytes();
    long remainingBytes = (long) STEP_BLOCK_COUNT * blockBytes;
    Cursor chunks = new RunCursor(run, startKey, null);
    while (chunks.advanceEntry()) {
      if (remainingBytes <= 0) {
        synchronized (store.files) {
          scanKeys.replace(run, chunks.copyKey());
        }
        return;
      }
      remainingBytes -= chunks.keyLength + chunks.valueLength;
      byte[] streamKey = ChunkReader.copyStreamKey(chunks);
      int nextSlot = slots.nextSetBit(RunKeys.decodeSlot(streamKey));
      if (nextSlot < 0) {
        break;
      } else if (nextSlot > RunKeys.decodeSlot(streamKey)) {
        chunks = new RunCursor(run, RunKeys.createSlotKey(nextSlot), null);
        remainingBytes -= blockBytes;
      } else if (layout.runs.containsKey(RunKeys.createTombstoneKey(streamKey), layout.hashSeed)) {
        finishScan(run, /* rewriting= */ true);
        return;
      }
    }
    finishScan(run, /* rewriting= */ false);
  }

  private void finishScan(RunFile run, boolean rewriting) {
    synchronized (store.files) {
      if (scanKeys.remove(run) != null && rewriting) {
        runsToRewrite.add(run);
        store.files.updateMergePlan();
      }
    }
    store.files.environment.startMerges();
  }

  private BitSet getTombstoneSlots(RunSet runs) {
    if (tombstoneSlots == null) {
      BitSet slots = new BitSet(Slots.COUNT);
      for (int slot = runs.findTombstoneSlot(0);
          slot < Slots.COUNT;
          slot = runs.findTombstoneSlot(slot + 1)) {
        slots.set(slot);
      }
      tombstoneSlots = slots;
    }
    return tombstoneSlots;
  }
}
