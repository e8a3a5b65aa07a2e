package io.pinlog.raft;

import io.pinlog.raft.Message.VoteRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Collects pre-votes, which change no state, or votes. */
final class Candidate implements Requester {
  private final RaftContext context;
  private final boolean preVote;

  /** The health with which each voter granted its vote in this round. */
  private final Map<Long, Health> grants = new HashMap<>();

  /** The voters that have reported {@link Health#LOST} in this round. */
  private final Set<Long> lostVoters = new HashSet<>();

  private final long priorityEndMs;
  private long round;
  private long deadlineMs;
  private long resendMs;
  private boolean refused;

  Candidate(RaftContext context, boolean preVote) {
    this.context = context;
    this.preVote = preVote;
    priorityEndMs = context.getTimeMillis() + 3L * context.options.heartbeatMs();
    deadlineMs = context.getTimeMillis() + context.drawElectionTimeout();
  }

  @Override
  public Role getRole() {
    return preVote ? Role.PRE_CANDIDATE : Role.CANDIDATE;
  }

  @Override
  public long getRound() {
    return round;
  }

  @Override
  public void startRound() {
    round = context.environment.getRandom().nextLong();
    grants.clear();
    lostVoters.clear();
    grants.put(context.nodeId, context.getHealth());
    sendRequests();
    countVotes();
  }

  @Override
  public void onTick() {
    long now = context.getTimeMillis();
    if (!context.isHardStateDurable()) {
      // The requests have not been sent yet.
      deadlineMs = now + context.drawElectionTimeout();
    } else if (now >= deadlineMs && (preVote || refused)) {
      context.becomeCandidate(/* preVote= */ true);
    } else if (now >= deadlineMs) {
      // The voters may still be syncing their votes, which a new term would void again and again.
      deadlineMs = now + context.drawElectionTimeout();
      startRound();
    } else if (now >= resendMs) {
      sendRequests();
    }
  }

  /**
   * Returns whether to refuse the pre-vote of a rival with an equal log. If both granted, they
   * would split the vote. The priority expires, because this node may be unable to reach a quorum.
   */
  boolean hasPriorityOver(long rivalId) {
    return preVote && context.nodeId < rivalId && context.getTimeMillis() < priorityEndMs;
  }

  void onVoteResponse(long voterId, Health health, boolean granted) {
    if (health == Health.LOST) {
      lostVoters.add(voterId);
      countVotes();
    } else if (granted) {
      grants.put(voterId, health);
      countVotes();
    } else if (!preVote) {
      // The vote is probably split, so retry once the other voters have had time to sync theirs.
      int heartbeatMs = context.options.heartbeatMs();
      long delayMillis = context.environment.getRandom().nextInt(heartbeatMs / 2, 3 * heartbeatMs);
      long retryMs = context.getTimeMillis() + context.estimateWriteMs() + delayMillis;
      deadlineMs = refused ? Math.min(deadlineMs, retryMs) : retryMs;
      refused = true;
    }
  }

  /** Asks recovering voters again, because they may have become healthy. */
  private void sendRequests() {
    resendMs = context.getTimeMillis() + context.options.heartbeatMs();
    LogMetadata log = context.log.getMetadata();
    for (long voter : log.getConfiguration().voters()) {
      if (voter != context.nodeId && !hasTrustedGrant(voter)) {
        context.sendMessage(
            voter, round, new VoteRequest(preVote, log.getLastIndex(), log.getLastTerm()));
      }
    }
  }

  private boolean hasTrustedGrant(long voter) {
    return grants.getOrDefault(voter, Health.EMPTY).isTrusted();
  }

  private void countVotes() {
    long quorumValue =
        Quorum.computeValue(
            context.log.getConfiguration(),
            voter -> grants.containsKey(voter) ? 1 : 0,
            this::hasTrustedGrant,
            voter -> lostVoters.contains(voter) || context.environment.isDeclaredLost(voter));
    if (quorumValue == 0) {
      return;
    }
    if (preVote) {
      context.becomeCandidate(/* preVote= */ false);
    } else {
      context.becomeLeader();
    }
  }
}
