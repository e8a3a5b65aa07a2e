package io.pinlog.core.replica;

/** The failure of an operation on a {@link Replica}. */
public final class ReplicaException extends RuntimeException {
  /** Every reason except {@link #OUTCOME_UNKNOWN} guarantees that the operation had no effect. */
  public enum Reason {
    /** Retry at {@link ReplicaException#getLeaderId}, or later if that is 0. */
    NOT_LEADER,
    /** A queue is full. Retry after a delay. */
    OVERLOADED,
    /** A precondition of a membership change or a transfer does not hold yet. Retry later. */
    NOT_READY,
    /** The request cannot succeed, for example an oversized command. */
    INVALID_REQUEST,
    /** The entry was appended, and may or may not commit. */
    OUTCOME_UNKNOWN
  }

  private final Reason reason;
  private final long leaderId;

  public ReplicaException(Reason reason, long leaderId, String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.reason = reason;
    this.leaderId = leaderId;
  }

  public Reason getReason() {
    return reason;
  }

  /** Returns the node ID of the presumed leader, or 0 if it is unknown. */
  public long getLeaderId() {
    return leaderId;
  }
}
