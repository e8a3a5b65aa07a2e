package io.pinlog.raft;

/** How far a replica's replies can be trusted. */
public enum Health {
  /** Has no state for the group. Never votes and counts toward no quorum. */
  EMPTY,
  /** May have forgotten votes or entries. Counts only toward a quorum of all voters. */
  RECOVERING,
  /** Has applied the {@code Recovered} entry for its current nonce. */
  HEALTHY
}
