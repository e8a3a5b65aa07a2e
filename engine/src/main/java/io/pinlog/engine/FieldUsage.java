package io.pinlog.engine;

/** What the bytecode of a migration shows about its use of one field of the old state. */
public enum FieldUsage {
  /** The value can decide a branch, and a path keeps it. Samples may all miss that path. */
  TESTED,
  /** The value can decide at most whether the migration throws. */
  UNUSED,
  UNKNOWN
}
