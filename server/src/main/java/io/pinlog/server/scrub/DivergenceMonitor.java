package io.pinlog.server.scrub;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.PeerHeartbeat;
import io.pinlog.api.v1.WriteHash;
import io.pinlog.api.v1.WriteHashExchange;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.server.scrub.ScrubHost.ScrubbedReplica;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Finds a local replica that computes other writes than its peers, and rebuilds it. Each heartbeat
 * asks for the hashes of the latest entries, and answers the peer's last questions.
 */
public final class DivergenceMonitor {
  public static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Two builds may reach one state through different writes. */
  private static final String BUILD_VERSION = FeatureLevels.CURRENT_BUILD.getVersion();

  private final long nodeId;
  private final ScrubHost host;
  private final ScrubService scrubs;
  private final Supplier<Map<Long, PeerHeartbeat>> heartbeatReader;
  private final Map<Integer, WriteComparison> comparisons = new ConcurrentHashMap<>();

  public DivergenceMonitor(
      long nodeId,
      ScrubHost host,
      ScrubService scrubs,
      Supplier<Map<Long, PeerHeartbeat>> heartbeatReader) {
    this.nodeId = nodeId;
    this.host = host;
    this.scrubs = scrubs;
    this.heartbeatReader = heartbeatReader;
  }

  /** Returns this node's part of a heartbeat. Thread-safe, and does not block. */
  public WriteHashExchange createExchange(long peerId, PeerHeartbeat received) {
    WriteHashExchange.Builder exchange =
        WriteHashExchange.newBuilder().setBuildVersion(BUILD_VERSION);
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
    replicas.forEach((groupId, target) -> compareReplica(groupId, target, heartbeats));
  }

  private void compareReplica(
      int groupId, ScrubbedReplica target, Map<Long, PeerHeartbeat> heartbeats) {
    ReplicaStatus status = target.replica().getStatus();
    List<Long> voterIds = status.configuration().voters();
    List<WriteHash> answers =
        voterIds.stream()
            .map(heartbeats::get)
            .filter(Objects::nonNull)
            .map(PeerHeartbeat::getWriteHashes)
            .filter(exchange -> exchange.getBuildVersion().equals(BUILD_VERSION))
            .flatMap(exchange -> exchange.getAnswersList().stream())
            .filter(answer -> answer.getGroupId() == groupId)
            .toList();
    WriteComparison comparison = comparisons.computeIfAbsent(groupId, WriteComparison::new);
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
    scrubs.recordDivergence(groupId, problem, isMinority);
  }
}
