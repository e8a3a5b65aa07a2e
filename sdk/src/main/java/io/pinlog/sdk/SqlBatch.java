package io.pinlog.sdk;

import org.jspecify.annotations.Nullable;

/** Statements that execute in order, in one transaction, after the projector has returned. */
@FunctionalInterface
public interface SqlBatch {
  /**
   * Adds a statement, which must not end the transaction.
   *
   * @param parameters a value for each {@code ?}: null, String, Boolean, Short, Integer, Long,
   *     Float, Double, BigDecimal, UUID, Instant, LocalDate, byte[] or an enum constant
   */
  void addStatement(String sql, @Nullable Object... parameters);
}
