package io.pinlog.raft;

import io.pinlog.raft.Message.AppendRequest;
import io.pinlog.raft.Message.AppendResponse;
import java.util.List;

/** Accepts entries from the leader, and acknowledges them once they are durable. */
final class Follower implements RoleState {
  private final RaftContext context;
  private final RaftLog log;
  private long leaderId;
  private long leaderContactMs;
  private long electionDeadlineMs;

  /** The sequence and round of the newest request. */
  private long sequence;

  private long round;

  /** The log equals the leader's up to this index. -1 until a request was accepted. */
  private long verifiedIndex = -1;

  private long acknowledgedIndex = -1;
  private boolean responseDue;

  /** The leader has committed entries that this log still lacks. */
  private boolean lagging;

  /** The index of this incarnation's {@code Recovered} entry in the leader's log, or 0. */
  private long recoveredIndex;

  Follower(RaftContext context) {
    this.context = context;
    log = context.log;
    resetElectionTimer();
  }

  @Override
  public Role getRole() {
    return Role.FOLLOWER;
  }

  long getLeaderId() {
    return leaderId;
  }

  boolean isLagging() {
    return lagging;
  }

  /** Expires one heartbeat before any election timeout, so the first pre-vote can succeed. */
  boolean hasActiveLeader() {
    return leaderId != 0
        && context.getTimeMillis() - leaderContactMs
            < context.options.minElectionMs() - context.options.heartbeatMs();
  }

  void resetElectionTimer() {
    scheduleElection(context.drawElectionTimeout());
  }

  void scheduleElection(long delayMillis) {
    electionDeadlineMs = context.getTimeMillis() + delayMillis;
  }

  @Override
  public void onTick() {
    if (leaderId != 0) {
      if (context.getTimeMillis() - leaderContactMs >= context.options.minElectionMs()) {
        onLeaderDown("sent nothing for " + context.options.minElectionMs() + " ms");
      }
    } else if (!context.isHardStateDurable()) {
      // The candidate has not received this replica's response yet.
      resetElectionTimer();
    } else if (context.getTimeMillis() >= electionDeadlineMs) {
      maybeCampaign(/* preVote= */ true);
    }
  }

  /** Schedules a campaign. Voters take turns, so that they do not split the vote. */
  void onLeaderDown(String evidence) {
    context.environment.reportLeadershipEvent("leader %016x %s".formatted(leaderId, evidence));
    long downId = leaderId;
    leaderId = 0;
    List<Long> voters = log.getConfiguration().withoutMember(downId).voters();
    if (voters.contains(context.nodeId)) {
      int successorIndex = voters.indexOf(context.environment.getPreferredSuccessorId());
      int rotation =
          successorIndex >= 0 ? -successorIndex : context.environment.getElectionRotation();
      long rank =
          Math.floorMod(voters.indexOf(context.nodeId) + rotation, voters.size())
              + (context.isLeadershipAvoided() ? voters.size() : 0L);
      int heartbeatMs = context.options.heartbeatMs();
      scheduleElection(heartbeatMs / 5 + rank * heartbeatMs);
    }
  }

  void maybeCampaign(boolean preVote) {
    // If every voter has lost its log, the group must stay down instead of starting again empty.
    boolean logLost = log.getLastIndex() == 0 && context.environment.hasGroupStarted();
    if (log.getConfiguration().isVoter(context.nodeId) && !logLost) {
      context.becomeCandidate(preVote);
    }
  }

  void onAppendRequest(long senderId, long requestRound, AppendRequest request) {
    leaderId = senderId;
    leaderContactMs = context.getTimeMillis();
    resetElectionTimer();
    if (request.sequence() > sequence) {
      sequence = request.sequence();
      round = requestRound;
    }
    if (!context.getHealth().hasState()
        || !matchesLog(request.previousIndex(), request.previousTerm())) {
      sendResponse(
          requestRound, false, request.sequence(), findRetryIndex(request.previousIndex()));
      return;
    }
    List<Entry> entries = request.entries();
    for (int i = 0; i < entries.size(); i++) {
      if (!matchesLog(entries.get(i).index(), entries.get(i).term())) {
        log.appendEntries(entries.subList(i, entries.size()));
        break;
      }
    }
    verifiedIndex = Math.max(verifiedIndex, request.previousIndex() + entries.size());
    lagging = request.commitIndex() > verifiedIndex;
    log.advanceCommitIndex(Math.min(request.commitIndex(), verifiedIndex));
    if (context.getHealth() == Health.RECOVERING) {
      maybeCompleteVerification(entries);
    }
    // A heartbeat is answered without waiting for a sync, so a slow disk causes no election.
    responseDue |= entries.isEmpty();
  }

  @Override
  public void flushMessages() {
    long matchIndex = Math.min(verifiedIndex, log.getDurableIndex());
    if (leaderId != 0 && (responseDue || matchIndex > acknowledgedIndex)) {
      responseDue = false;
      acknowledgedIndex = matchIndex;
      sendResponse(round, true, sequence, matchIndex);
    }
  }

  /** Applying the entry may have to wait for a long replay or a state transfer. */
  private void maybeCompleteVerification(List<Entry> entries) {
    if (recoveredIndex == 0) {
      entries.stream()
          .filter(context::isOwnRecoveredEntry)
          .findFirst()
          .ifPresent(entry -> recoveredIndex = entry.index());
    }
    context.verified =
        recoveredIndex > 0
            && log.getCommitIndex() >= recoveredIndex
            && context.environment.isHealthExtended();
  }

  /** Compacted entries are committed, so they match every current leader's log. */
  private boolean matchesLog(long index, long term) {
    return index < log.getCheckpoint().index() || log.getMetadata().containsEntry(index, term);
  }

  /** Skips the whole conflicting term, so a rewind takes one round trip per term. */
  private long findRetryIndex(long rejectedIndex) {
    if (rejectedIndex > log.getLastIndex() || !context.getHealth().hasState()) {
      return log.getLastIndex();
    }
    if (rejectedIndex <= log.getCommitIndex()) {
      throw new IllegalStateException(
          "Entry %d of leader %d conflicts with the log committed up to index %d"
              .formatted(rejectedIndex, leaderId, log.getCommitIndex()));
    }
    return Math.max(log.getCommitIndex(), log.getMetadata().getTermStartIndex(rejectedIndex) - 1);
  }

  private void sendResponse(
      long responseRound, boolean accepted, long responseSequence, long index) {
    context.sendMessage(
        leaderId,
        responseRound,
        new AppendResponse(
            accepted,
            responseSequence,
            index,
            context.appliedIndex,
            context.requiredStateIndex,
            context.isLeadershipAvoided()));
  }
}
