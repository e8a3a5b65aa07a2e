package io.pinlog.engine;

/** What the bytecode of a migration shows about its use of one field of the old state. */
public enum FieldUsage {
  /** The value can decide a branch, so samples may all miss the path that keeps it. */
  TESTED,
  /** The value can decide at most whether the migration throws. */
  UNUSED,
  UNKNOWN
}
