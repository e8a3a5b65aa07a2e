package io.pinlog.sdk;

/**
 * A change to one legacy row. Each row of the initial copy is an {@code INSERT}, and a child row
 * may precede its parent. In a row, integers and booleans are native JSON values, and every other
 * type is a string in the source's text form.
 *
 * @param before the old row, as far as the source logs it; JSON null for an {@code INSERT}
 * @param after the new row; JSON null for a {@code DELETE}
 */
public record RowChange(String table, Operation operation, JsonValue before, JsonValue after) {
  /** What happened to the row. */
  public enum Operation {
    INSERT,
    UPDATE,
    DELETE
  }
}
