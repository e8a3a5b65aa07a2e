package io.pinlog.raft;

import io.pinlog.raft.Message.TokenClaim;
import io.pinlog.raft.Message.TokenRequest;
import org.jspecify.annotations.Nullable;

/**
 * Obtains a {@link RestartToken} before a replica stops, and claims the one that its predecessor
 * stored. {@link TokenWitness} says why that is safe.
 */
final class TokenHolder {
  /** {@code commitIndex} covers the {@code Recovered} entry, which may not be durable yet. */
  private record Grant(long witnessId, long value, long term, long commitIndex) {}

  private final RaftContext context;
  private @Nullable Grant grant;
  private @Nullable RestartToken claimedToken;
  private long claimMs;

  /** Until then, a replica that knows no leader expects the next one. */
  private long electionEndMs;

  /**
   * A claim uses up the token, and a group with one voter down elects a leader only after it. So a
   * claimant expects a token until it is trusted and has known a leader.
   */
  private boolean awaitsFirstLeader;

  TokenHolder(RaftContext context) {
    this.context = context;
  }

  /** Sends a request unless this replica has a token. Returns whether it still expects one. */
  boolean requestToken() {
    long witnessId =
        switch (context.getRoleState()) {
          case Leader leader -> leader.selectWitness();
          case Follower follower -> follower.getLeaderId();
          case Candidate _ -> 0;
        };
    Configuration members = context.log.getConfiguration();
    if (findGrant() != null
        || context.getTimeMillis() > electionEndMs
        || !context.getHealth().isTrusted()
        || !members.isVoter(context.nodeId)
        || !TokenWitness.isSupported(members)
        || !context.environment.isHealthExtended()) {
      return awaitsFirstLeader && findGrant() == null;
    }
    if (witnessId != 0) {
      context.sendMessage(witnessId, context.nonce, new TokenRequest());
    }
    return true;
  }

  /** Handles the response to a request of this incarnation in the current term. */
  void onGrant(long witnessId, long value) {
    if (!(context.getRoleState() instanceof Leader leader) || leader.canUseWitness(witnessId)) {
      grant = new Grant(witnessId, value, context.getTerm(), context.log.getCommitIndex());
    }
  }

  @Nullable RestartToken createToken() {
    Grant current = findGrant();
    if (current == null) {
      return null;
    }
    RaftLog log = context.log;
    long index =
        Math.max(
            log.getDurableIndex(), Math.max(current.commitIndex(), log.getCheckpoint().index()));
    return new RestartToken(
        current.witnessId(),
        current.value(),
        context.getHardState(),
        index,
        log.getMetadata().getTerm(index));
  }

  /** Ignores {@code token} if the log is older than it. */
  void claimToken(RestartToken token) {
    if (token.hardState().equals(context.getHardState())
        && context.log.getMetadata().containsEntry(token.logIndex(), token.logTerm())) {
      claimedToken = token;
      awaitsFirstLeader = true;
      sendClaim();
    }
  }

  /** While true, a campaign without a pre-vote would raise the term, which voids the token. */
  boolean isClaimPending() {
    return claimedToken != null && !context.getHealth().isTrusted();
  }

  void onTick(boolean leaderKnown) {
    if (leaderKnown) {
      electionEndMs = context.getTimeMillis() + context.options.minElectionMs();
      awaitsFirstLeader &= !context.getHealth().isTrusted();
    }
    sendClaim();
  }

  private void sendClaim() {
    RestartToken token = claimedToken;
    if (token == null || context.getTimeMillis() < claimMs) {
      return;
    }
    if (context.getHealth().isTrusted()) {
      claimedToken = null;
    } else {
      claimMs = context.getTimeMillis() + context.options.heartbeatMs();
      context.sendMessage(token.witnessId(), context.nonce, new TokenClaim(token.value()));
    }
  }

  /** Handles the response to a claim of this incarnation. */
  void onConfirmation(long witnessId) {
    if (!context.getHealth().isTrusted()) {
      context.verified = true;
      context.environment.reportTokenConfirmed(witnessId);
    }
  }

  void discardGrant() {
    grant = null;
  }

  /** A replica that has found corruption in its log no longer continues its predecessor. */
  void discardClaim() {
    awaitsFirstLeader = false;
    claimedToken = null;
  }

  private @Nullable Grant findGrant() {
    return grant != null && grant.term() == context.getTerm() ? grant : null;
  }
}
