package io.pinlog.raft;

import io.pinlog.raft.Message.AppendRequest;
import io.pinlog.raft.Message.AppendResponse;
import io.pinlog.raft.Message.TimeoutNow;
import io.pinlog.raft.Message.TokenClaim;
import io.pinlog.raft.Message.TokenConfirmation;
import io.pinlog.raft.Message.TokenGrant;
import io.pinlog.raft.Message.TokenRequest;
import io.pinlog.raft.Message.VoteRequest;
import io.pinlog.raft.Message.VoteResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one Raft group. Not thread-safe.
 *
 * <pre>
 * follower      -> pre-candidate  election timeout
 * pre-candidate -> candidate      quorum of pre-votes
 * follower      -> candidate      leadership transfer
 * candidate     -> leader         quorum of votes
 * candidate     -> pre-candidate  timeout or split vote
 * leader        -> follower       no quorum for an election timeout
 * any           -> follower       higher term, or corruption
 * </pre>
 *
 * <p>The caller passes in messages and ticks, calls {@link #flushMessages} after each batch of
 * inputs, brackets each fsync with {@link #beginSync} and {@link #completeSync}, and reports the
 * committed entries that it has applied.
 */
public final class RaftNode {
  private final RaftContext context;
  private final RaftLog log;

  /** When each voter last sent a message while it had state. Used only for status. */
  private final Map<Long, Long> contactMs = new HashMap<>();

  /**
   * Starts a recovering follower from durable state, in which {@code appliedIndex} is committed.
   */
  public RaftNode(
      long nodeId,
      RaftOptions options,
      RaftEnvironment environment,
      HardState hardState,
      LogMetadata metadata,
      long appliedIndex) {
    context = new RaftContext(nodeId, options, environment, hardState, metadata);
    log = context.log;
    context.appliedIndex = appliedIndex;
    log.advanceCommitIndex(appliedIndex);
    if (appliedIndex < log.getCheckpoint().index()) {
      requireState();
    }
    adoptTerm(metadata.getLastTerm());
    Follower follower = context.becomeFollower();
    if (log.getConfiguration().voters().equals(List.of(nodeId))) {
      follower.scheduleElection(0);
    }
  }

  public RaftLog getLog() {
    return log;
  }

  public Role getRole() {
    return context.getRoleState().getRole();
  }

  public long getTerm() {
    return context.getTerm();
  }

  public long getNonce() {
    return context.nonce;
  }

  /** Returns the last nonce seen from the peer, or 0. */
  public long getPeerNonce(long peerId) {
    return context.peerNonces.getOrDefault(peerId, 0L);
  }

  public Health getHealth() {
    return context.getHealth();
  }

  public long getAppliedIndex() {
    return context.appliedIndex;
  }

  /** Returns the leader's operations if this replica leads. Valid until the next input. */
  public @Nullable Leader getLeader() {
    return context.getRoleState() instanceof Leader leader ? leader : null;
  }

  /** Returns the node ID of the presumed leader, or 0. */
  public long getLeaderId() {
    return switch (context.getRoleState()) {
      case Leader _ -> context.nodeId;
      case Follower follower -> follower.getLeaderId();
      case Candidate _ -> 0;
    };
  }

  /** Returns the unresponsive voters while this replica campaigns. */
  public List<Long> getAwaitedVoters() {
    if (!(context.getRoleState() instanceof Candidate)) {
      return List.of();
    }
    long oldestMs = context.getTimeMillis() - 2L * context.options.maxElectionMs();
    return log.getConfiguration().voters().stream()
        .filter(voter -> voter != context.nodeId && !context.environment.isDeclaredLost(voter))
        .filter(voter -> contactMs.getOrDefault(voter, Long.MIN_VALUE) < oldestMs)
        .toList();
  }

  public void onTick() {
    context.tokenHolder.onTick(getLeaderId() != 0);
    context.getRoleState().onTick();
  }

  /** Asks for a restart token. Returns false if this replica has one, or can get none. */
  public boolean requestRestartToken() {
    return context.tokenHolder.requestToken();
  }

  /** Returns the token for the next incarnation. If there is one, pass in no further input. */
  public @Nullable RestartToken createRestartToken() {
    return context.tokenHolder.createToken();
  }

  /** Presents the token that the previous incarnation stored. Call it before any other input. */
  public void claimRestartToken(RestartToken token) {
    context.tokenHolder.claimToken(token);
  }

  /** Starts a pre-vote now if this voter knows no leader. */
  public void startElection() {
    if (context.getRoleState() instanceof Follower follower && !follower.hasActiveLeader()) {
      follower.maybeCampaign(/* preVote= */ true);
    }
  }

  public void postponeElection() {
    if (context.getRoleState() instanceof Follower follower) {
      follower.resetElectionTimer();
    }
  }

  /** Campaigns early if {@code peerId} leads. */
  public void onPeerDown(long peerId) {
    if (context.getRoleState() instanceof Follower follower && follower.getLeaderId() == peerId) {
      follower.onLeaderDown("closed its connection");
    }
  }

  public void flushMessages() {
    context.getRoleState().flushMessages();
  }

  /** Handles a message. Of a state transfer message, it handles only the term and the nonce. */
  public void onMessage(long senderId, Message message) {
    if (message.health() != Health.EMPTY && context.getRoleState() instanceof Candidate) {
      contactMs.put(senderId, context.getTimeMillis());
      contactMs.keySet().retainAll(log.getConfiguration().voters());
    }
    if (message.term() > getTerm() && getRole() == Role.LEADER) {
      context.environment.reportLeadershipEvent(
          "stepping down, because node %016x is in term %d".formatted(senderId, message.term()));
    }
    adoptTerm(message.term());
    if (message.term() < getTerm()) {
      rejectStaleRequest(senderId, message);
      return;
    }
    boolean isResponse =
        message.body() instanceof VoteResponse || message.body() instanceof AppendResponse;
    if (isResponse && !isCurrentRound(message)) {
      return;
    }
    observeNonce(senderId, message.nonce());
    if (isResponse && !isCurrentRound(message)) {
      return;
    }
    RoleState state = context.getRoleState();
    switch (message.body()) {
      case VoteRequest request -> onVoteRequest(senderId, message, request);
      case AppendRequest _ when state instanceof Leader ->
          throw new IllegalStateException(
              "Nodes %d and %d both lead term %d".formatted(context.nodeId, senderId, getTerm()));
      case AppendRequest request ->
          (state instanceof Follower follower ? follower : context.becomeFollower())
              .onAppendRequest(senderId, message.round(), request);
      case VoteResponse response when state instanceof Candidate candidate ->
          candidate.onVoteResponse(senderId, message.health(), response.granted());
      case AppendResponse response when state instanceof Leader leader ->
          leader.onAppendResponse(senderId, message, response);
      case TimeoutNow _
          when state instanceof Follower follower && !context.tokenHolder.isClaimPending() ->
          follower.maybeCampaign(/* preVote= */ false);
      case TokenRequest _ -> context.tokenWitness.onRequest(senderId, message.nonce());
      case TokenClaim claim ->
          context.tokenWitness.onClaim(senderId, message.nonce(), claim.value());
      case TokenGrant grant when message.round() == context.nonce ->
          context.tokenHolder.onGrant(senderId, grant.value());
      case TokenConfirmation _ when message.round() == context.nonce ->
          context.tokenHolder.onConfirmation(senderId);
      default -> {}
    }
  }

  /** Sends a state transfer message with this replica's term and nonce. */
  public void sendMessage(long peerId, Message.Body body) {
    context.sendMessage(peerId, 0, body);
  }

  /** Marks the writes that the fsync about to start will cover. Syncs must not overlap. */
  public void beginSync() {
    context.beginSync();
  }

  public void completeSync() {
    context.completeSync();
    if (context.getRoleState() instanceof Leader leader) {
      leader.maybeCommit();
    }
  }

  /** Answers {@link RaftEnvironment#loadEntries}. An empty or outdated result is read again. */
  public void onEntriesLoaded(long peerId, List<Entry> entries) {
    if (context.getRoleState() instanceof Leader leader) {
      leader.onEntriesLoaded(peerId, entries);
    }
  }

  /** Records that the state machine has applied these consecutive, committed entries. */
  public void onEntriesApplied(List<Entry> entries) {
    context.appliedIndex = entries.getLast().index();
    if (context.recovering) {
      context.recovering = entries.stream().noneMatch(context::isOwnRecoveredEntry);
    }
  }

  /** Evicts the cached entries that are no longer needed, and more while above {@code maxBytes}. */
  public void evictEntries(long maxBytes) {
    long sentIndex =
        context.getRoleState() instanceof Leader leader ? leader.getSentIndex() : Long.MAX_VALUE;
    // Entries arrive faster than they apply, so the applier would not reach these in the cache.
    // Keeping them until later ones replace them only makes the garbage collector copy them.
    boolean isCacheUnused =
        context.appliedIndex + 1 < log.getFirstCachedIndex()
            && context.getRoleState() instanceof Follower follower
            && follower.isLagging();
    log.evictEntries(Math.min(sentIndex, context.appliedIndex), isCacheUnused ? 0 : maxBytes);
  }

  /** Discards the entries up to {@code index}, which the state machine has applied. */
  public void compactLog(long index) {
    if (index > log.getCheckpoint().index()) {
      log.compactLog(log.createCheckpoint(index));
    }
  }

  /** Returns whether the state machine is unusable until it imports a peer's state. */
  public boolean isStateRequired() {
    return context.requiredStateIndex > 0;
  }

  /** Marks the state machine as unusable. The replica keeps its log, and replicates and votes. */
  public void requireState() {
    context.requiredStateIndex =
        Math.max(1, Math.max(context.appliedIndex, log.getCheckpoint().index()));
  }

  /**
   * Requires a state, and gives up leadership. The log is intact, so no vote or acknowledgement is
   * forgotten, and the replica keeps its health.
   */
  public void onStateCorrupt() {
    requireState();
    if (context.getRoleState() instanceof Leader leader) {
      context.environment.reportLeadershipEvent("stepping down, because its state is corrupt");
      // The successor needs the latest entries to get this replica's vote.
      leader.flushMessages();
      leader.stepDown();
    }
  }

  /** Returns whether importing the state at {@code index} would advance or repair this replica. */
  public boolean isStateUseful(long index) {
    return isStateRequired() ? index >= context.requiredStateIndex : index > log.getCommitIndex();
  }

  /** Records that the state machine has durably imported the state at {@code checkpoint}. */
  public void onStateImported(Checkpoint checkpoint) {
    if (!log.getMetadata().containsEntry(checkpoint.index(), checkpoint.term())) {
      log.resetLog(checkpoint);
      context.becomeFollower();
    } else {
      compactLog(checkpoint.index());
    }
    context.appliedIndex = checkpoint.index();
    context.requiredStateIndex = 0;
  }

  /** Becomes a recovering follower with a new nonce, as a restart would. */
  public void restartRecovery() {
    context.nonce = context.environment.getRandom().nextLong();
    context.recovering = true;
    context.verified = false;
    context.tokenHolder.discardGrant();
    context.tokenHolder.discardClaim();
    context.becomeFollower();
  }

  /** Becomes healthy. No earlier incarnation on this node can have been part of the group. */
  public void skipRecovery() {
    context.recovering = false;
  }

  /** Discards an unreadable log. The replica then resembles a disk restored to {@code index}. */
  public void discardLog(long index) {
    log.resetLog(log.createCheckpoint(index));
    restartRecovery();
  }

  private void adoptTerm(long term) {
    if (term > getTerm()) {
      context.saveHardState(new HardState(term, 0, 0));
      context.becomeFollower();
    }
  }

  private boolean isCurrentRound(Message message) {
    return context.getRoleState() instanceof Requester requester
        && requester.getRound() == message.round();
  }

  private void observeNonce(long peerId, long nonce) {
    if (getPeerNonce(peerId) != nonce) {
      context.peerNonces.put(peerId, nonce);
      context.tokenWitness.onNewNonce(peerId, nonce);
      // Pre-votes are not binding, so a pre-vote round only learns the nonces.
      if (context.getRoleState() instanceof Requester requester
          && getRole() != Role.PRE_CANDIDATE) {
        requester.startRound();
      }
    }
  }

  /** The response carries the current term, which makes the sender a follower. */
  private void rejectStaleRequest(long senderId, Message message) {
    if (message.body() instanceof VoteRequest || message.body() instanceof AppendRequest) {
      context.sendMessage(senderId, message.round(), new VoteResponse(false));
    }
  }

  /** Ignores membership: this replica may not yet know that it or the candidate is a voter. */
  private void onVoteRequest(long candidateId, Message message, VoteRequest request) {
    if (!getHealth().hasState()) {
      if (getHealth() == Health.LOST) {
        context.sendMessage(candidateId, message.round(), new VoteResponse(false));
      }
      return;
    }
    long lastTerm = log.getMetadata().getLastTerm();
    boolean upToDate =
        request.lastTerm() > lastTerm
            || (request.lastTerm() == lastTerm && request.lastIndex() >= log.getLastIndex());
    boolean granted = upToDate;
    RoleState state = context.getRoleState();
    if (request.preVote()) {
      granted &=
          !(state instanceof Leader
              || (state instanceof Follower follower && follower.hasActiveLeader()));
      granted &=
          !(request.lastTerm() == lastTerm
              && request.lastIndex() == log.getLastIndex()
              && state instanceof Candidate candidate
              && candidate.hasPriorityOver(candidateId));
    } else {
      HardState vote = new HardState(getTerm(), candidateId, message.nonce());
      granted &= context.getHardState().votedFor() == 0 || context.getHardState().equals(vote);
      // A candidate that receives nothing repeats its request, which must not delay its rivals.
      if (granted && !context.getHardState().equals(vote)) {
        context.saveHardState(vote);
        (state instanceof Follower follower ? follower : context.becomeFollower())
            .resetElectionTimer();
      }
    }
    context.sendMessage(candidateId, message.round(), new VoteResponse(granted));
    if (!upToDate && request.preVote() && context.recovering) {
      // After a restart of all voters, only the one with the newest log can win.
      startElection();
    }
  }
}
