package io.pinlog.sdk;

import java.util.Optional;

/**
 * Folds the records of a stream type into keyed rows, declared with {@link Projection}. Each small
 * range of slots has its own rows, and a read merges the rows that have the same key. One stream's
 * events arrive in order; there is no order between streams.
 *
 * @param <E> the inputs and emitted events to receive, after upcasting; others are skipped
 * @param <R> the row
 */
public interface Projector<E, R> {
  void applyEvent(E event, RecordInfo record, Rows<R> rows);

  default void applyRowChange(RowChange change, RecordInfo record, Rows<R> rows) {}

  /** Corrects the rows that mirror the state of a workflow, after an operator has reset it. */
  default void applyReset(StateReset reset, RecordInfo record, Rows<R> rows) {}

  /** Like {@link #applyReset}, after a migration. By default it calls that method. */
  default void applyMigration(StateMigration migration, RecordInfo record, Rows<R> rows) {
    applyReset(migration.toReset(record), record, rows);
  }

  /**
   * Corrects the rows after an operator has cancelled the workflow. While a projector with {@link
   * #applyReset} lacks this method, cancellations are refused; it may be empty.
   *
   * @param state the final state; empty if it could not be replayed
   */
  default void applyCancellation(
      String reason, Optional<JsonValue> state, RecordInfo record, Rows<R> rows) {}

  /** Removes what the rows hold of the stream {@code record.streamId()}, which has been deleted. */
  default void applyDeletion(Deletion deletion, RecordInfo record, Rows<R> rows) {}

  /** Combines two rows with the same key. It must be associative and commutative. */
  R mergeRows(R left, R right);
}
