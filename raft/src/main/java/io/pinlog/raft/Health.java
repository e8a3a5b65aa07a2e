package io.pinlog.raft;

/** How far a replica's replies can be trusted. */
public enum Health {
  /** Has no state for the group. Never votes and counts toward no quorum. */
  EMPTY,
  /**
   * Like {@link #EMPTY}, but its node has held the state and has not deleted it. The replica is
   * therefore among the damaged minority, and a quorum of all voters does not wait for it.
   */
  LOST,
  /** May have forgotten votes or entries. Counts only toward a quorum of all voters. */
  RECOVERING,
  /**
   * Counts toward a majority, because its {@code Recovered} entry is committed or its {@link
   * RestartToken} is confirmed. Has yet to apply that entry.
   */
  VERIFIED,
  /** Has applied the {@code Recovered} entry for its current nonce. */
  HEALTHY;

  public boolean hasState() {
    return this != EMPTY && this != LOST;
  }

  /** Returns whether the replica counts toward a majority. */
  public boolean isTrusted() {
    return this == VERIFIED || this == HEALTHY;
  }
}
