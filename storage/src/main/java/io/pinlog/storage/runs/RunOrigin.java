package io.pinlog.storage.runs;

/** What writes a run. It decides whether records are compressed, and whether they are cached. */
enum RunOrigin {
  FLUSH,

  /** A flush of records that no reader or replay is expected to need soon. */
  UNREAD_FLUSH,
  MERGE,
  TRANSFER
}
