package io.pinlog.sdk;

import java.util.Optional;

/**
 * Translates the records of a stream type into SQL statements, declared with {@link Projection} and
 * its {@link Projection#jdbcSecret}. Each record's statements commit exactly once. One stream's
 * events arrive in order; there is no order between streams.
 *
 * <p>Table names must be unqualified, because each build of the projection has its own schema.
 *
 * @param <E> the inputs and emitted events to receive, after upcasting; others are skipped
 */
public interface JdbcProjector<E> {
  /** Creates the tables, indexes, views and grants in an empty schema. */
  void createTables(SqlBatch sql);

  void applyEvent(E event, RecordInfo record, SqlBatch sql);

  default void applyRowChange(RowChange change, RecordInfo record, SqlBatch sql) {}

  /** Corrects the rows that mirror the state of a workflow, after an operator has reset it. */
  default void applyReset(StateReset reset, RecordInfo record, SqlBatch sql) {}

  /** Like {@link #applyReset}, after a migration. By default it calls that method. */
  default void applyMigration(StateMigration migration, RecordInfo record, SqlBatch sql) {
    applyReset(migration.toReset(record), record, sql);
  }

  /**
   * Corrects the rows after an operator has cancelled the workflow. While a projector with {@link
   * #applyReset} lacks this method, cancellations are refused; it may be empty.
   *
   * @param state the final state; empty if it could not be replayed
   */
  default void applyCancellation(
      String reason, Optional<JsonValue> state, RecordInfo record, SqlBatch sql) {}

  /** Removes what the rows hold of the stream {@code record.streamId()}, which has been deleted. */
  default void applyDeletion(Deletion deletion, RecordInfo record, SqlBatch sql) {}
}
