package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.QueueCache;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.memtable.Memtable;
import java.util.List;

/**
 * The state after a transaction.
 *
 * @param active the committed part of the layout's active memtable
 */
record Commit(
    Layout layout,
    Memtable.Snapshot active,
    long appliedIndex,
    ByteString descriptor,
    SlotRange slots,
    QueueCache queueCache) {
  /** Returns the state of {@code manifest}. The caller gets the first reference to the layout. */
  static Commit createForManifest(Manifest manifest, RunEnvironment environment) {
    Memtable memtable = environment.createMemtable();
    Layout layout = new Layout(manifest.hashSeed(), manifest.runs(), List.of(), memtable);
    memtable.references.release();
    return new Commit(
        layout,
        memtable.createSnapshot(),
        manifest.appliedIndex(),
        manifest.descriptor(),
        manifest.slots(),
        QueueCache.EMPTY);
  }

  Commit replaceLayout(Layout newLayout, Memtable.Snapshot newActive) {
    return new Commit(newLayout, newActive, appliedIndex, descriptor, slots, queueCache);
  }
}
