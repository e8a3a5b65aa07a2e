package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.ReferenceCount;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunSet;
import io.pinlog.storage.runs.memtable.Memtable;
import java.util.List;

/** The memtables and runs of a store at one time, which it keeps from being released. */
final class Layout {
  /** A memtable that awaits its flush, with the commit at which it ended. */
  record Frozen(
      Memtable.Snapshot content, long appliedIndex, ByteString descriptor, SlotRange slots) {}

  final long hashSeed;
  final RunSet runs;

  /** From oldest to newest. */
  final List<Frozen> frozen;

  final long frozenBytes;
  final Memtable active;

  /** The creator holds the first reference. */
  final ReferenceCount references = new ReferenceCount(this::releaseParts);

  /** Adds a reference to each part, of which the caller must hold one. */
  Layout(long hashSeed, RunSet runs, List<Frozen> frozen, Memtable active) {
    this.hashSeed = hashSeed;
    this.runs = runs;
    this.frozen = List.copyOf(frozen);
    this.active = active;
    frozenBytes = frozen.stream().mapToLong(memtable -> memtable.content().sizeBytes()).sum();
    RunFile.retainRuns(runs.all);
    frozen.forEach(memtable -> memtable.content().memtable().references.retain());
    active.references.retain();
  }

  private void releaseParts() {
    RunFile.releaseRuns(runs.all);
    frozen.forEach(memtable -> memtable.content().memtable().references.release());
    active.references.release();
  }
}
