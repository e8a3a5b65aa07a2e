package io.pinlog.raft;

import static java.util.Objects.requireNonNull;

import io.pinlog.raft.Message.AppendRequest;
import io.pinlog.raft.Message.AppendResponse;
import io.pinlog.raft.Message.TimeoutNow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The leader of one term: replication, commitment, reads, membership and leadership transfer. */
public final class Leader implements Requester {

  private final RaftContext context;
  private final RaftOptions options;
  private final RaftLog log;
  private final List<Progress> followers = new ArrayList<>();
  private final ReplicationPacer pacer;
  private final long termStartIndex;
  private long round;
  private long lastSentSequence = 1;
  private long requestedSequence;
  private long heartbeatPeriod;
  private long quorumContactMs;
  private long transferTargetId;
  private long transferDeadlineMs;
  private boolean witnessSelected;
  private boolean timeoutNowDue;

  /** A follower is caught up if it has applied this index, a commit index of the recent past. */
  private long catchUpIndex;

  private long nextCatchUpIndex;
  private long catchUpRotationMs;
  private long catchUpRotationSequence;

  Leader(RaftContext context) {
    this.context = context;
    options = context.options;
    log = context.log;
    pacer = new ReplicationPacer(context, followers);
    termStartIndex = log.getLastIndex() + 1;
    quorumContactMs = context.getTimeMillis();
    catchUpIndex = log.getCommitIndex();
    nextCatchUpIndex = catchUpIndex;
  }

  void startTerm() {
    updateFollowers();
    startRound();
    appendEntry(EntryType.NO_OP, new byte[0]);
    if (context.recovering) {
      appendEntry(
          EntryType.RECOVERED, RaftContext.encodeIncarnation(context.nodeId, context.nonce));
    }
  }

  @Override
  public Role getRole() {
    return Role.LEADER;
  }

  @Override
  public long getRound() {
    return round;
  }

  @Override
  public void startRound() {
    round = context.environment.getRandom().nextLong();
    followers.forEach(Progress::discardResponses);
  }

  /** Returns whether every entry of earlier terms has been applied. */
  public boolean isReady() {
    return context.appliedIndex >= termStartIndex;
  }

  /** Appends a non-empty list of commands and returns the index of the first. */
  public long appendCommands(List<byte[]> commands) {
    long firstIndex = log.getLastIndex() + 1;
    List<Entry> entries = new ArrayList<>(commands.size());
    for (byte[] command : commands) {
      entries.add(
          new Entry(firstIndex + entries.size(), context.getTerm(), EntryType.COMMAND, command));
    }
    log.appendEntries(entries);
    return firstIndex;
  }

  /**
   * Returns an index at or above that of every entry committed so far, if this node still leads.
   */
  public long getReadIndex() {
    return Math.max(log.getCommitIndex(), termStartIndex);
  }

  /**
   * Starts confirming that this node still leads. It is confirmed once {@link
   * #getConfirmedSequence} reaches the returned value.
   */
  public long requestConfirmation() {
    followers.forEach(follower -> follower.confirmationDue = true);
    requestedSequence = lastSentSequence + 1;
    return lastSentSequence + 1;
  }

  public long getConfirmedSequence() {
    return computeQuorumValue(
        log.getConfiguration(), Long.MAX_VALUE, follower -> follower.acknowledgedSequence);
  }

  /** Returns whether the member is healthy, responsive and close to the end of the log. */
  public boolean isCaughtUp(long nodeId) {
    Progress follower = findFollower(nodeId);
    return follower == null
        ? nodeId == context.nodeId && !context.recovering
        : follower.healthy && isReplicating(follower);
  }

  /**
   * Returns whether the member is a follower that has not synced a recently committed entry. One
   * whose disk does not write still answers heartbeats.
   */
  public boolean isLagging(long nodeId) {
    Progress follower = findFollower(nodeId);
    return follower != null && !(isResponsive(follower) && follower.matchIndex >= catchUpIndex);
  }

  /**
   * Returns why {@code target}, which is joint or changes one member, cannot be appended now, or
   * null.
   */
  public @Nullable String checkConfigurationChange(Configuration target) {
    if (log.getCommitIndex() < termStartIndex) {
      return "the leader has not committed an entry in term " + context.getTerm();
    }
    if (!log.isMembershipChangeComplete() || transferTargetId != 0) {
      return "a membership change or a leadership transfer is in progress";
    }
    for (long voter : target.voters()) {
      if (!log.getConfiguration().isVoter(voter) && !isCaughtUp(voter)) {
        return "learner " + voter + " is not yet healthy and caught up";
      }
    }
    if (computeQuorumValue(target, 1, follower -> isResponsive(follower) ? 1 : 0) == 0) {
      return "the responsive voters of " + target.voters() + " are not a quorum";
    }
    return null;
  }

  /** Appends a configuration that passed {@link #checkConfigurationChange}. */
  public void appendConfiguration(Configuration target) {
    if (!target.voters().equals(log.getConfiguration().voters())) {
      // Other voters can form a quorum without the witness.
      context.tokenHolder.discardGrant();
      context.tokenWitness.discardGrants();
    }
    appendEntry(EntryType.CONFIGURATION, target.toBytes());
    updateFollowers();
  }

  /**
   * Returns the lowest index from which this log can continue a follower's, or the maximum.
   *
   * @param assumedIndex stands for a follower that has not responded in this term
   */
  public long findLowestFollowerIndex(long assumedIndex) {
    return followers.stream()
        .mapToLong(follower -> follower.reportedIndex < 0 ? assumedIndex : follower.reportedIndex)
        .filter(index -> index >= log.getCheckpoint().index())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Appends a split entry and returns its index. */
  public long appendSplit(byte[] data) {
    appendEntry(EntryType.SPLIT, data);
    return log.getLastIndex();
  }

  /** Returns the target of the transfer in progress, or 0. Append no commands during a transfer. */
  public long getTransferTargetId() {
    return transferTargetId;
  }

  /**
   * Does nothing once this leader has asked for a restart token. The target's new term would void
   * the token, and it may need the vote of this replica, which is about to stop.
   */
  public void startTransfer(long voterId, String reason) {
    if (witnessSelected || voterId == transferTargetId) {
      return;
    }
    context.environment.reportLeadershipEvent(
        "transferring to node %016x, because %s".formatted(voterId, reason));
    transferTargetId = voterId;
    // The target writes the last entries and then its vote. A further entry would make it lose.
    transferDeadlineMs =
        context.getTimeMillis() + options.minElectionMs() + 2 * context.estimateWriteMs();
    timeoutNowDue = true;
  }

  @Override
  public void onTick() {
    long now = context.getTimeMillis();
    maybeCompletePromotion();
    if (context.environment.isPaced()) {
      pacer.checkProgress(requestedSequence, getConfirmedSequence());
    }
    // Periods are aligned to the clock, so the heartbeats of all groups share a frame.
    long period = now / options.heartbeatMs();
    if (period == heartbeatPeriod) {
      return;
    }
    heartbeatPeriod = period;
    quorumContactMs =
        Math.max(
            quorumContactMs,
            computeQuorumValue(log.getConfiguration(), now, follower -> follower.responseMs));
    if (now - quorumContactMs > options.minElectionMs() + options.heartbeatMs()) {
      context.environment.reportLeadershipEvent(
          "stepping down, because no quorum responded for %d ms".formatted(now - quorumContactMs));
      stepDown();
      return;
    }
    followers.forEach(follower -> follower.heartbeatDue = true);
    // One heartbeat announces a commit index, and the response to the next shows it as applied.
    catchUpRotationSequence = Math.min(catchUpRotationSequence, lastSentSequence + 1);
    if (now >= catchUpRotationMs && getConfirmedSequence() >= catchUpRotationSequence) {
      catchUpRotationSequence = Long.MAX_VALUE;
      catchUpRotationMs = now + options.minElectionMs() / 2;
      catchUpIndex = nextCatchUpIndex;
      nextCatchUpIndex = log.getCommitIndex();
    }
    timeoutNowDue = true;
    if (now >= transferDeadlineMs) {
      transferTargetId = 0;
    }
    // The interval between attempts lets commands through if transfers keep failing.
    String reason = findTransferReason();
    if (reason != null && now >= transferDeadlineMs + options.maxElectionMs()) {
      long preferredId = context.environment.getPreferredSuccessorId();
      followers.stream()
          .filter(this::isSuccessor)
          .max(
              Comparator.comparing((Progress follower) -> follower.peerId == preferredId)
                  .thenComparingLong(follower -> follower.matchIndex))
          .ifPresent(follower -> startTransfer(follower.peerId, reason));
    }
  }

  @Override
  public void flushMessages() {
    Progress deferred = transferTargetId == 0 ? pacer.findDeferredFollower() : null;
    for (Progress follower : followers) {
      if (follower.nextIndex <= log.getCheckpoint().index()) {
        follower.startProbing(log.getCheckpoint().index(), lastSentSequence);
      }
      if (follower.equals(deferred) && !follower.heartbeatDue) {
        continue;
      }
      sendEntries(follower);
      if (follower.confirmationDue
          || (follower.heartbeatDue && !pacer.isHeartbeatRedundant(follower))) {
        sendRequest(follower, List.of());
      }
      follower.heartbeatDue = false;
      if (follower.peerId == transferTargetId && timeoutNowDue && canCampaign(follower)) {
        timeoutNowDue = false;
        context.sendMessage(follower.peerId, round, new TimeoutNow());
      }
    }
  }

  /**
   * A leader that must leave does not wait for the acknowledgement of the entries that it has sent.
   * That would take a round trip, or last until after its next stall. If they are lost, the target
   * only loses its election.
   */
  private boolean canCampaign(Progress target) {
    return target.matchIndex == log.getLastIndex()
        || (target.nextIndex > log.getLastIndex()
            && !target.probing
            && context.environment.findTransferReason() != null);
  }

  /** Handles a response to the current round. */
  void onAppendResponse(long peerId, Message message, AppendResponse response) {
    Progress follower = findFollower(peerId);
    if (follower == null) {
      return;
    }
    if (message.health().hasState()) {
      follower.responseMs = context.getTimeMillis();
      follower.acknowledgedSequence = Math.max(follower.acknowledgedSequence, response.sequence());
    }
    follower.lost = message.health() == Health.LOST;
    follower.trusted |= message.health().isTrusted();
    follower.healthy |= message.health() == Health.HEALTHY;
    follower.appliedIndex = response.appliedIndex();
    follower.reportedIndex = response.index();
    follower.leadershipAvoided = response.leadershipAvoided();
    follower.stateRequired = response.requiredStateIndex() > 0;
    if (!follower.healthy) {
      maybeAppendRecovered(follower, message.nonce());
    }
    boolean afterRewind = response.sequence() > follower.rewindSequence;
    if (response.accepted()) {
      follower.acknowledgeEntries(response.index());
      follower.probing &= !afterRewind;
      maybeCommit();
    } else if (afterRewind) {
      long checkpointIndex = log.getCheckpoint().index();
      if (follower.probing && follower.nextIndex <= checkpointIndex + 1) {
        follower.stateRequired = true;
      } else {
        follower.startProbing(
            Math.max(response.index(), Math.max(follower.matchIndex, checkpointIndex)),
            lastSentSequence);
      }
    }
    if (follower.lost) {
      maybeCommit();
    }
    // An empty replica may have voted before it was deleted. A state that includes its Recovered
    // entry is newer than the deletion, so it cannot revive an obsolete configuration.
    long minStateIndex =
        message.health().hasState() ? response.requiredStateIndex() : follower.recoveredIndex;
    if (follower.stateRequired
        && context.requiredStateIndex == 0
        && context.appliedIndex >= minStateIndex) {
      context.environment.requestStateTransfer(peerId);
    }
  }

  void onEntriesLoaded(long peerId, List<Entry> entries) {
    Progress follower = findFollower(peerId);
    if (follower != null && follower.loadingEntries) {
      follower.loadingEntries = false;
      if (!follower.probing && log.isCurrentRange(follower.nextIndex, entries)) {
        sendRequest(follower, entries);
      }
    }
  }

  void maybeCommit() {
    long index =
        computeQuorumValue(
            log.getConfiguration(), log.getDurableIndex(), follower -> follower.matchIndex);
    if (index >= termStartIndex && index > log.getCommitIndex()) {
      log.advanceCommitIndex(index);
      // Healthy followers learn the commit index with the next request.
      followers.forEach(
          follower ->
              follower.heartbeatDue |=
                  !follower.healthy && !follower.probing && isResponsive(follower));
    }
  }

  /** Returns whether this leader and the peer can be the holder and the witness of a token. */
  boolean canUseWitness(long peerId) {
    return log.getCommitIndex() >= termStartIndex
        && log.isConfigurationCommitted()
        && TokenWitness.isSupported(log.getConfiguration())
        && log.getConfiguration().isVoter(peerId);
  }

  /** Returns the follower to ask for a restart token, or 0. */
  long selectWitness() {
    long witnessId =
        followers.stream()
            .filter(follower -> follower.trusted && isResponsive(follower))
            .filter(follower -> transferTargetId == 0 && canUseWitness(follower.peerId))
            .max(Comparator.comparingLong(follower -> follower.responseMs))
            .map(follower -> follower.peerId)
            .orElse(0L);
    witnessSelected |= witnessId != 0;
    return witnessId;
  }

  /** Returns the index up to which no responsive follower needs entries from the cache. */
  long getSentIndex() {
    long index = log.getLastIndex();
    for (Progress follower : followers) {
      if (isResponsive(follower) && follower.nextIndex >= log.getFirstCachedIndex()) {
        index = Math.min(index, follower.nextIndex - 1);
      }
    }
    return index;
  }

  /**
   * Leaves a committed joint configuration. A replaced leader transfers leadership instead: with
   * its own removal in its log, it could neither campaign nor vote for a shorter log.
   */
  private void maybeCompletePromotion() {
    if (log.getConfiguration().isJoint()
        && log.isConfigurationCommitted()
        && log.getCommitIndex() >= termStartIndex
        && transferTargetId == 0
        && !isReplaced(context.nodeId)) {
      appendConfiguration(log.getConfiguration().withPromotionCompleted());
    }
  }

  /** Followers that still receive this leader's heartbeats would wait another election timeout. */
  void stepDown() {
    followers.stream()
        .filter(
            follower ->
                log.getConfiguration().isVoter(follower.peerId) && !follower.leadershipAvoided)
        .max(Comparator.comparingLong(follower -> follower.matchIndex))
        .ifPresent(follower -> context.sendMessage(follower.peerId, round, new TimeoutNow()));
    context.becomeFollower();
  }

  private @Nullable String findTransferReason() {
    if (context.requiredStateIndex > 0) {
      return "this replica's state is unusable";
    }
    return isReplaced(context.nodeId)
        ? "this replica is being replaced"
        : context.environment.findTransferReason();
  }

  private boolean isReplaced(long voterId) {
    return log.getConfiguration().removedVoter() == voterId;
  }

  /** Appends again if the follower skipped the previous entry by importing a state. */
  private void maybeAppendRecovered(Progress follower, long nonce) {
    if (follower.recoveredNonce != nonce || follower.appliedIndex >= follower.recoveredIndex) {
      follower.recoveredNonce = nonce;
      appendEntry(EntryType.RECOVERED, RaftContext.encodeIncarnation(follower.peerId, nonce));
      follower.recoveredIndex = log.getLastIndex();
    }
  }

  private void sendEntries(Progress follower) {
    if (follower.probing || follower.nextIndex > log.getLastIndex()) {
      return;
    }
    // A learner cannot campaign, so it must never have a newer log than every voter.
    long lastIndex =
        log.getConfiguration().isVoter(follower.peerId) ? log.getLastIndex() : log.getCommitIndex();
    while (follower.nextIndex <= lastIndex
        && !follower.loadingEntries
        && follower.getInFlightBytes() < options.maxInFlightBytes()
        && context.environment.isWritable(follower.peerId)) {
      if (follower.nextIndex >= log.getFirstCachedIndex()) {
        sendRequest(
            follower, log.getCachedEntries(follower.nextIndex, lastIndex, options.maxBatchBytes()));
      } else {
        follower.loadingEntries = true;
        context.environment.loadEntries(
            follower.peerId,
            follower.nextIndex,
            Math.min(lastIndex, log.getFirstCachedIndex() - 1));
      }
    }
  }

  private void sendRequest(Progress follower, List<Entry> entries) {
    long previousIndex = follower.nextIndex - 1;
    follower.confirmationDue = false;
    context.sendMessage(
        follower.peerId,
        round,
        new AppendRequest(
            ++lastSentSequence,
            previousIndex,
            log.getMetadata().getTerm(previousIndex),
            log.getCommitIndex(),
            entries));
    if (!entries.isEmpty()) {
      follower.recordSentEntries(entries);
      follower.entriesSentMs = context.getTimeMillis();
    }
  }

  private void appendEntry(EntryType type, byte[] data) {
    log.appendEntries(List.of(new Entry(log.getLastIndex() + 1, context.getTerm(), type, data)));
  }

  private void updateFollowers() {
    List<Long> members = log.getConfiguration().getMembers();
    followers.removeIf(follower -> !members.contains(follower.peerId));
    context.peerNonces.keySet().retainAll(members);
    for (long member : members) {
      if (member != context.nodeId && findFollower(member) == null) {
        Progress follower = new Progress(member, log.getLastIndex() + 1);
        follower.heartbeatDue = true;
        followers.add(follower);
      }
    }
  }

  /**
   * A leader without state serves nothing, and only another leader can repair it. It accepts a
   * recovering successor, and one that avoids leadership if no other is available.
   */
  private boolean isSuccessor(Progress follower) {
    return canLead(follower)
        && (!follower.leadershipAvoided
            || (context.requiredStateIndex > 0
                && !follower.stateRequired
                && followers.stream()
                    .filter(this::canLead)
                    .allMatch(other -> other.leadershipAvoided)));
  }

  private boolean canLead(Progress follower) {
    return log.getConfiguration().isVoter(follower.peerId)
        && !isReplaced(follower.peerId)
        && (context.requiredStateIndex > 0
            ? isResponsive(follower) && !follower.probing
            : isCaughtUp(follower.peerId));
  }

  private boolean isReplicating(Progress follower) {
    return isResponsive(follower)
        && !follower.probing
        && !follower.stateRequired
        && follower.appliedIndex >= catchUpIndex;
  }

  private boolean isResponsive(Progress follower) {
    return follower.responseMs > 0
        && context.getTimeMillis() - follower.responseMs < options.minElectionMs();
  }

  private long computeQuorumValue(
      Configuration configuration, long ownValue, ToLongFunction<Progress> followerValue) {
    return Quorum.computeValue(
        configuration,
        voter ->
            voter == context.nodeId
                ? ownValue
                : followerValue.applyAsLong(requireNonNull(findFollower(voter))),
        voter ->
            voter == context.nodeId
                ? context.getHealth().isTrusted()
                : requireNonNull(findFollower(voter)).trusted,
        voter ->
            context.environment.isDeclaredLost(voter)
                || (voter != context.nodeId && requireNonNull(findFollower(voter)).lost));
  }

  private @Nullable Progress findFollower(long nodeId) {
    for (Progress follower : followers) {
      if (follower.peerId == nodeId) {
        return follower;
      }
    }
    return null;
  }
}
