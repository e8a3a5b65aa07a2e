package io.pinlog.transfers;

/** The situations whose occurrences a run of the {@link ProjectorWorkload} counts. */
public enum ProjectorPath {
  RAMPS_OVERLAPPED,
  ROLLBACK_PARKED,
  PROJECTOR_FIXED,
  ROW_VERSION_REUSED,
  FALLBACK_APPLIED_A_RECORD,
  EVENT_DROPPED,
  SALE_DELETED,
  REBUILD_REFUSED
}
