package io.pinlog.raft;

/** The state and behavior of one role in one term. */
sealed interface RoleState permits Follower, Requester {
  Role getRole();

  /** Acts on expired timeouts. */
  void onTick();

  /** Sends the messages that were deferred so that they can be batched. */
  default void flushMessages() {}
}
