package io.pinlog.core.replica;

/** A recovery or maintenance step of one replica, for logs and metrics. */
public record ReplicaEvent(int groupId, Kind kind, String detail) {
  /** What happened. */
  public enum Kind {
    /** The replica gains or gives up leadership, or considers its leader failed. */
    LEADERSHIP,
    LOG_COMPACTED,
    /** At open, the state machine was ahead of the log. */
    LOG_BEHIND_STATE,
    /** At open, the state machine was behind the first entry of the log. */
    STATE_BEHIND_LOG,
    LOG_CORRUPT,
    STATE_CORRUPT,
    /** The replica counts toward a majority, because its restart token is confirmed. */
    TOKEN_CONFIRMED,
    EXPORT_STARTED,
    IMPORT_COMPLETED,
    IMPORT_ABORTED,
    /** The replica has copied its state from the local replica of its parent. */
    CHILD_CREATED,
    SPLIT_APPLIED
  }
}
