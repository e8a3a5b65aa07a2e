package io.pinlog.server.scrub;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.PeerHeartbeat;
import io.pinlog.api.v1.WriteHash;
import io.pinlog.api.v1.WriteHashExchange;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.server.scrub.ScrubHost.ScrubbedReplica;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Finds a local replica that computes other writes than its peers, and rebuilds it. Each heartbeat
 * asks for the hashes of the latest entries, and answers the peer's last questions.
 *
 * <p>A replica that differs from a peer is disputed until a majority decides. It then connects to
 * all voters, and leaves leadership and exports to the others.
 */
public final class DivergenceMonitor {
  public static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Two builds may reach one state through different writes. */
  private static final String BUILD_VERSION = FeatureLevels.CURRENT_BUILD.getVersion();

  /** A scrub may be unable to decide a difference, as between two voters. */
  private static final int MAX_SCRUB_INTERVAL_ROUNDS = 4_096;

  private final long nodeId;
  private final ScrubHost host;
  private final ScrubService scrubs;
  private final Supplier<Map<Long, PeerHeartbeat>> heartbeatReader;
  private final Map<Integer, WriteComparison> comparisons = new ConcurrentHashMap<>();
  private final LongConsumer peerConnector;
  private final Set<Integer> disputedGroupIds = ConcurrentHashMap.newKeySet();

  /** By group ID, the consecutive rounds in which a scrub could have decided a difference. */
  private final Map<Integer, Integer> scrubRoundCounts = new HashMap<>();

  public DivergenceMonitor(
      long nodeId,
      ScrubHost host,
      ScrubService scrubs,
      Supplier<Map<Long, PeerHeartbeat>> heartbeatReader,
      LongConsumer peerConnector) {
    this.peerConnector = peerConnector;
    this.nodeId = nodeId;
    this.host = host;
    this.scrubs = scrubs;
    this.heartbeatReader = heartbeatReader;
  }

  /** Returns this node's part of a heartbeat. Thread-safe, and does not block. */
  public WriteHashExchange createExchange(long peerId, PeerHeartbeat received) {
    WriteHashExchange.Builder exchange =
        WriteHashExchange.newBuilder()
            .setBuildVersion(BUILD_VERSION)
            .addAllDisputedGroupIds(disputedGroupIds);
    scrubs.getUndecidedGroupIds().stream()
        .filter(disputedGroupIds::contains)
        .forEach(exchange::addUndecidedGroupIds);
    Map<Integer, ScrubbedReplica> replicas = host.getReplicas();
    replicas.forEach(
        (groupId, target) -> {
          WriteComparison comparison = comparisons.get(groupId);
          WriteHash question = comparison == null ? null : comparison.findQuestion();
          if (question != null
              && target.replica().getStatus().configuration().voters().contains(peerId)) {
            exchange.addQuestions(question);
          }
        });
    for (WriteHash question : received.getWriteHashes().getQuestionsList()) {
      ScrubbedReplica target = replicas.get(question.getGroupId());
      WriteHash answer =
          target == null
              ? null
              : WriteComparison.answerQuestion(target.stateMachine().getWriteHashes(), question);
      if (answer != null) {
        exchange.addAnswers(answer);
      }
    }
    return exchange.build();
  }

  /** Runs on one thread, once in each {@link #INTERVAL}. Blocks to start a rebuild. */
  public void compareWrites() {
    Map<Integer, ScrubbedReplica> replicas = host.getReplicas();
    Map<Long, PeerHeartbeat> heartbeats = heartbeatReader.get();
    comparisons.keySet().retainAll(replicas.keySet());
    disputedGroupIds.retainAll(replicas.keySet());
    scrubRoundCounts.keySet().retainAll(replicas.keySet());
    replicas.forEach(
        (groupId, target) -> {
          ReplicaStatus status = target.replica().getStatus();
          Map<Long, WriteHashExchange> exchanges = new HashMap<>();
          for (long voterId : status.configuration().voters()) {
            PeerHeartbeat heartbeat = heartbeats.get(voterId);
            if (heartbeat != null) {
              exchanges.put(voterId, heartbeat.getWriteHashes());
            }
          }
          WriteComparison comparison = comparisons.computeIfAbsent(groupId, WriteComparison::new);
          compareReplica(target, status, comparison, exchanges);
          updateDispute(target, status, comparison.hasDifference(), exchanges);
          requestDecidingScrub(target, status, exchanges);
        });
  }

  private void updateDispute(
      ScrubbedReplica target,
      ReplicaStatus status,
      boolean hasDifference,
      Map<Long, WriteHashExchange> exchanges) {
    int groupId = status.groupId();
    if (hasDifference) {
      // Two followers have no other reason to be connected.
      status.configuration().voters().stream()
          .filter(id -> id != nodeId)
          .forEach(peerConnector::accept);
    }
    // A leader hears every voter, so it awaits the answers. It could otherwise yield to a divergent
    // follower that has not yet noticed the difference.
    if (scrubs.getUndecidedGroupIds().contains(groupId) || (hasDifference && !status.isLeader())) {
      disputedGroupIds.add(groupId);
    } else if (!hasDifference) {
      disputedGroupIds.remove(groupId);
    }
    Set<Long> disputedIds = new HashSet<>();
    exchanges.forEach(
        (peerId, exchange) -> {
          if (exchange.getDisputedGroupIdsList().contains(groupId)) {
            disputedIds.add(peerId);
          }
        });
    if (disputedGroupIds.contains(groupId)) {
      disputedIds.add(nodeId);
      // Raft itself yields to no voter that avoids leadership, such as one that is draining.
      status.caughtUpMembers().stream()
          .filter(id -> exchanges.containsKey(id) && !disputedIds.contains(id))
          .findFirst()
          .ifPresent(
              id ->
                  target
                      .replica()
                      .transferLeadership(id, "this replica's state may have diverged"));
    }
    target.replica().setDisputedMembers(disputedIds);
  }

  /**
   * Only a leader starts a scrub. It waits for a third voter, and doubles the interval each time.
   */
  private void requestDecidingScrub(
      ScrubbedReplica target, ReplicaStatus status, Map<Long, WriteHashExchange> exchanges) {
    int groupId = status.groupId();
    List<Long> voterIds = status.configuration().voters();
    boolean isUndecided =
        scrubs.getUndecidedGroupIds().contains(groupId)
            || exchanges.values().stream()
                .anyMatch(exchange -> exchange.getUndecidedGroupIdsList().contains(groupId));
    long responsiveCount =
        voterIds.stream().filter(id -> !status.laggingMembers().contains(id)).count();
    if (!isUndecided || !status.leaderReady() || responsiveCount < Math.min(3, voterIds.size())) {
      scrubRoundCounts.remove(groupId);
      return;
    }
    int roundCount = scrubRoundCounts.merge(groupId, 1, Integer::sum);
    if (Integer.bitCount(roundCount) == 1 || roundCount % MAX_SCRUB_INTERVAL_ROUNDS == 0) {
      scrubs.startDecidingScrub(target);
    }
  }

  private void compareReplica(
      ScrubbedReplica target,
      ReplicaStatus status,
      WriteComparison comparison,
      Map<Long, WriteHashExchange> exchanges) {
    int groupId = status.groupId();
    List<Long> voterIds = status.configuration().voters();
    List<WriteHashExchange> comparable =
        exchanges.values().stream()
            .filter(exchange -> exchange.getBuildVersion().equals(BUILD_VERSION))
            .toList();
    comparable.stream()
        .flatMap(exchange -> exchange.getQuestionsList().stream())
        .filter(question -> question.getGroupId() == groupId)
        .forEach(
            question ->
                comparison.adoptDifference(target.stateMachine().getWriteHashes(), question));
    List<WriteHash> answers =
        comparable.stream()
            .flatMap(exchange -> exchange.getAnswersList().stream())
            .filter(answer -> answer.getGroupId() == groupId)
            .toList();
    WriteHash range = comparison.findQuestion();
    WriteComparison.Verdict verdict =
        comparison.compareWrites(
            target.stateMachine().getWriteHashes(),
            answers,
            voterIds.size(),
            voterIds.contains(nodeId));
    if (range == null || verdict == WriteComparison.Verdict.NO_DIFFERENCE) {
      return;
    }
    boolean isMinority = verdict == WriteComparison.Verdict.MINORITY;
    String problem =
        "has computed other writes than %s for the log entries %d to %d"
            .formatted(
                isMinority ? "the majority" : "a peer, and no majority agrees,",
                range.getFromIndex() + 1,
                range.getToIndex());
    if (isMinority) {
      target.stateMachine().rejectState();
      target.replica().reportCorruption(new CorruptDataException("The replica " + problem));
    }
    scrubs.recordDivergence(groupId, range.getToIndex(), problem, isMinority);
  }
}
