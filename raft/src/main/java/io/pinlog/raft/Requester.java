package io.pinlog.raft;

/** A role that sends requests and counts the responses of one round. */
sealed interface Requester extends RoleState permits Candidate, Leader {
  long getRound();

  /** Draws a new round ID and discards everything counted so far. */
  void startRound();
}
