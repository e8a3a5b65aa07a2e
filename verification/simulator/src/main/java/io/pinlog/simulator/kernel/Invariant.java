package io.pinlog.simulator.kernel;

import java.util.function.Supplier;

/** The properties that a run checks. */
public enum Invariant {
  /** At most one incarnation of one node leads a term. */
  ELECTION_SAFETY,
  /** All replicas apply the same entry at each index, without gaps, with the same result. */
  LOG_AGREEMENT,
  /** A proposal is applied at most once, gets its own result, and is not applied if refused. */
  PROPOSAL_OUTCOME,
  /** P1 and P4: in the end, every replica holds every committed record, unchanged. */
  DURABILITY,
  /** P2: an append or a handoff succeeds only with the current epoch. */
  FENCING,
  /** P2: an append succeeds only at the stream's next position. */
  STREAM_ORDER,
  /** P7: a snapshot is returned only to the release that wrote it. */
  SNAPSHOT_RELEASE,
  /** P10: a request ID takes effect once, and a retry gets the original result. */
  DEDUPLICATION,
  /** P10: a read returns committed data, including all that was applied before it began. */
  LINEARIZABLE_READ,
  /** A metadata write succeeds exactly if its expected revision is current. */
  COMPARE_AND_SET,
  /** Replicas at the same index have the same state hash. */
  REPLICA_EQUALITY,
  /** Every replica applies a command at the highest feature level in the log up to its entry. */
  FEATURE_LEVEL,
  /**
   * No state transfer skips a split before the map shows that a majority has had the child's state,
   * and only a process that is older than a child is healthy in it without a Recovered entry.
   */
  SPLIT_SAFETY,
  /**
   * A restart token is confirmed only for the next incarnation that counts, and only if its log has
   * every entry that its predecessor acknowledged. An undamaged replica never reports a loss.
   */
  RESTART_SAFETY,
  /** A node stops only because of an injected I/O error. */
  NO_UNEXPECTED_FAILURE,
  /** After the faults end, every replica becomes healthy and every client succeeds again. */
  LIVENESS;

  public void checkCondition(boolean condition, Supplier<String> description) {
    if (!condition) {
      throw new Violation(this, description.get());
    }
  }
}
