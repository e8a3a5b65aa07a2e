package io.pinlog.raft;

/** A replica's role in its current term. Learners are followers. */
public enum Role {
  FOLLOWER,
  PRE_CANDIDATE,
  CANDIDATE,
  LEADER
}
