package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.StateExport;
import io.pinlog.core.replica.StateImport;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/**
 * The state of one replica: streams, their records, and ordered key-value tables.
 *
 * <p>{@link #openView} is thread-safe. All other calls must be serialized. Every operation may
 * block, and may throw {@link CorruptDataException} or {@link UncheckedIOException}. After a crash,
 * the state is that of some commit at or after the durable index.
 */
public interface HistoryStore extends AutoCloseable {
  /** Starts the only open transaction. One that is never committed has no effect. */
  HistoryTransaction beginTransaction();

  /** Opens a view of the last commit. */
  HistoryView openView();

  /** Returns the index of the last commit, or 0 for an empty store. */
  long getAppliedIndex();

  ByteString getDescriptor();

  /** Returns an applied index that survives a power failure. */
  long getDurableIndex();

  /** Returns the size on disk of the flushed state, or 0 if that is unknown. Thread-safe. */
  default long estimateStoredBytes() {
    return 0;
  }

  /** Starts making the last commit durable. */
  void requestFlush();

  /**
   * Announces that the last commit has added to {@link BackupMarkerTable}, so that the store can
   * keep later writes apart. No transaction may be open.
   */
  default void markBackupBoundary() {}

  /** Opens the last commit as chunks for {@link #importState}. */
  StateExport exportState();

  /** Starts an atomic replacement of the state, which is unchanged until the import commits. */
  StateImport importState(long appliedIndex, ByteString descriptor);

  /**
   * Like {@link #importState}, but with a resume point if the store can continue aborted imports.
   *
   * @param keepsRecords whether the store's records are correct, and all that it lacks have higher
   *     log indexes. If a sender cannot promise the latter, it passes an empty resume point.
   */
  default StateImport resumeImport(long appliedIndex, ByteString descriptor, boolean keepsRecords) {
    return importState(appliedIndex, descriptor);
  }

  /**
   * Atomically and durably replaces the state with the part of the last commit of {@code source}
   * that is in {@code slots}. Subscription cursors of {@code source} stay valid for those slots.
   *
   * @param source a store of the same class, without an open transaction
   */
  void copyState(HistoryStore source, SlotRange slots, long appliedIndex, ByteString descriptor);

  /** Atomically and durably empties the store. It must still be closed. */
  default void deleteState() {
    importState(0, ByteString.EMPTY).commitImport();
  }

  /**
   * Durably marks the state as wrong. A restart finds an empty store instead, and the files are
   * kept for an operator when an import replaces them. Thread-safe.
   */
  void rejectState();

  /**
   * Passes to {@code listener} the corruption that a background task has found or finds, which
   * otherwise only the next write would throw. It runs on any thread and must not block.
   */
  default void setCorruptionListener(Consumer<CorruptDataException> listener) {}

  /** Releases the store. Open views stay valid. */
  @Override
  void close();
}
