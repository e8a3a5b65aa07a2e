package io.pinlog.raft;

import io.pinlog.raft.Message.TokenConfirmation;
import io.pinlog.raft.Message.TokenGrant;
import java.util.HashMap;
import java.util.Map;

/**
 * Grants and confirms the {@link RestartToken}s of peers, in memory only.
 *
 * <p>The holder or the witness leads the term of a grant, in a group of three voters. Until the
 * holder's node is trusted again, every quorum therefore includes the witness. A quorum in a later
 * term changes the witness's term. A quorum in this term is led by the witness, which sees each
 * nonce that it counts. So if the term is unchanged, and the claimant is the first new incarnation
 * that the witness has seen, no other incarnation has counted since the token was stored.
 */
final class TokenWitness {
  private static final int VOTER_COUNT = 3;

  /** {@code successorNonce} is {@code holderNonce} until another incarnation has been seen. */
  private record Grant(long value, long term, long holderNonce, long successorNonce) {
    boolean isUnused() {
      return successorNonce == holderNonce;
    }
  }

  private final RaftContext context;
  private final Map<Long, Grant> grants = new HashMap<>();

  TokenWitness(RaftContext context) {
    this.context = context;
  }

  /** With more voters, a majority can form without the holder and the witness. */
  static boolean isSupported(Configuration members) {
    return members.voters().size() == VOTER_COUNT && !members.isJoint();
  }

  void onRequest(long holderId, long nonce) {
    boolean granted =
        switch (context.getRoleState()) {
          case Leader leader -> leader.canUseWitness(holderId);
          case Follower follower -> follower.getLeaderId() == holderId;
          case Candidate _ -> false;
        };
    if (!granted) {
      return;
    }
    Grant grant = grants.get(holderId);
    if (grant == null
        || grant.term() != context.getTerm()
        || grant.holderNonce() != nonce
        || !grant.isUnused()) {
      // A new value keeps a delayed request from reviving a used token.
      grant =
          new Grant(context.environment.getRandom().nextLong(), context.getTerm(), nonce, nonce);
      grants.put(holderId, grant);
    }
    context.sendMessage(holderId, nonce, new TokenGrant(grant.value()));
  }

  void onNewNonce(long peerId, long nonce) {
    Grant grant = grants.get(peerId);
    if (grant != null && grant.isUnused()) {
      grants.put(peerId, new Grant(grant.value(), grant.term(), grant.holderNonce(), nonce));
    }
  }

  void onClaim(long holderId, long nonce, long value) {
    Grant grant = grants.get(holderId);
    if (grant != null
        && grant.value() == value
        && grant.term() == context.getTerm()
        && grant.successorNonce() == nonce) {
      context.sendMessage(holderId, nonce, new TokenConfirmation());
    }
  }

  void discardGrants() {
    grants.clear();
  }
}
