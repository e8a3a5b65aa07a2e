package io.pinlog.raft;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The inputs and effects of a {@link RaftNode}. No method may block or call back into the node. */
public interface RaftEnvironment {
  /** Returns a positive, monotonic time. Safety does not depend on it. */
  long getTimeMillis();

  /** Selects the first candidate, so that the groups of a failed leader spread over its peers. */
  int getElectionRotation();

  /** Returns the voter that should replace a failed leader, or 0. It overrides the rotation. */
  long getPreferredSuccessorId();

  RandomGenerator getRandom();

  boolean isDeclaredLost(long nodeId);

  /** Returns whether a record outside the log shows that the group has committed an entry. */
  boolean hasGroupStarted();

  /**
   * Returns whether a record outside the log shows that the node has had the group's state, and has
   * not given it up since.
   */
  boolean hasHeldState();

  /** Returns whether all peers know restart tokens, {@code LOST} and {@code VERIFIED}. */
  boolean isHealthExtended();

  /** Returns whether this replica campaigns late, and is no successor for a slow leader. */
  boolean isLeadershipAvoided();

  /** Returns why this replica, if it leads, should transfer leadership, or null. */
  @Nullable String findTransferReason();

  /** Returns whether the node prefers fewer messages to a few milliseconds of latency. */
  boolean isPaced();

  /** Returns whether entries may be sent to the peer now. */
  boolean isWritable(long peerId);

  /** Sends immediately: the node itself withholds a message until its preconditions are durable. */
  void sendMessage(long peerId, Message message);

  /** Like the other writes, is buffered in call order until {@link RaftNode#beginSync}. */
  void saveHardState(HardState hardState);

  /** Replaces any entries at and after the first index. */
  void appendEntries(List<Entry> entries);

  void compactLog(Checkpoint checkpoint);

  void resetLog(Checkpoint checkpoint);

  /** Starts reading a prefix of this durable range, for {@link RaftNode#onEntriesLoaded}. */
  void loadEntries(long peerId, long firstIndex, long lastIndex);

  /** Asks to transfer the applied state to the peer. Repeats for as long as the peer needs it. */
  void requestStateTransfer(long peerId);

  /** Reports why leadership is changing, for the operator. */
  void reportLeadershipEvent(String description);

  void reportTokenConfirmed(long witnessId);
}
