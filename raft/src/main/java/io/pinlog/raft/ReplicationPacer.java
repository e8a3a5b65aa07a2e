package io.pinlog.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves the messages of a leader whose node is paced (journal/rounds.md). A commit needs only one
 * of two followers, so the other gets its entries once per heartbeat period. It decides only when a
 * message is sent, so safety does not depend on it.
 */
final class ReplicationPacer {
  private static final int BACKLOG_DIVISOR = 4;
  private static final int HEDGE_DIVISOR = 3;

  private final RaftContext context;
  private final List<Progress> followers;

  // The last entry and read confirmation that had been requested at requestMs.
  private long awaitedIndex;
  private long awaitedSequence;
  private long requestMs;
  private long hedgeEndMs;

  ReplicationPacer(RaftContext context, List<Progress> followers) {
    this.context = context;
    this.followers = followers;
  }

  /** Ends deferral for a while if a commit or a read is late. Call it in each tick. */
  void checkProgress(long requestedSequence, long confirmedSequence) {
    long nowMs = context.getTimeMillis();
    if (context.log.getCommitIndex() >= awaitedIndex && confirmedSequence >= awaitedSequence) {
      awaitedIndex = context.log.getLastIndex();
      awaitedSequence = requestedSequence;
      requestMs = nowMs;
    } else if (nowMs - requestMs >= context.options.heartbeatMs() / HEDGE_DIVISOR) {
      hedgeEndMs = nowMs + context.options.minElectionMs();
    }
  }

  /** Never selects the planned successor, which needs the longest log to win its election. */
  @Nullable Progress findDeferredFollower() {
    Configuration configuration = context.log.getConfiguration();
    if (!context.environment.isPaced()
        || context.getTimeMillis() < hedgeEndMs
        || followers.size() != 2
        || configuration.voters().size() != 3
        || configuration.isJoint()
        || context.recovering
        || context.log.getCachedBytes() >= context.options.maxBatchBytes() / BACKLOG_DIVISOR
        || !isSteady(followers.getFirst())
        || !isSteady(followers.getLast())) {
      return null;
    }
    long successorId = context.environment.getPreferredSuccessorId();
    int index = Math.floorMod(context.environment.getElectionRotation(), 2);
    return followers.get(followers.get(index).peerId == successorId ? 1 - index : index);
  }

  /** A follower with a slow disk acknowledges no entries, but must still answer a heartbeat. */
  boolean isHeartbeatRedundant(Progress follower) {
    long nowMs = context.getTimeMillis();
    return context.environment.isPaced()
        && isSteady(follower)
        && nowMs - follower.entriesSentMs < context.options.heartbeatMs() / 2
        && nowMs - follower.responseMs <= context.options.heartbeatMs();
  }

  private boolean isSteady(Progress follower) {
    return follower.healthy
        && !follower.probing
        && !follower.stateRequired
        && follower.nextIndex >= context.log.getFirstCachedIndex()
        && context.getTimeMillis() - follower.responseMs <= 2L * context.options.heartbeatMs();
  }
}
