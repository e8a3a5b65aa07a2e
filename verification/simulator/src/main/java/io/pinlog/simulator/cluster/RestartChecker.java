package io.pinlog.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.pinlog.core.replica.FrameCodec.GroupMessage;
import io.pinlog.core.replica.ReplicaEvent;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.raft.Health;
import io.pinlog.raft.Message;
import io.pinlog.raft.Message.AppendResponse;
import io.pinlog.raft.RestartToken;
import io.pinlog.simulator.kernel.Coverage.Path;
import io.pinlog.simulator.kernel.Invariant;
import java.util.HashMap;
import java.util.Map;

/** Checks {@link Invariant#RESTART_SAFETY} for one node, from the messages that it has sent. */
final class RestartChecker {
  /** The highest term and acknowledged index that the last trusted incarnation has sent. */
  private record Promise(long nonce, long term, long index) {}

  private static final Promise NO_PROMISE = new Promise(0, 0, 0);

  private final Cluster cluster;
  private final Node node;
  private final Map<Integer, Promise> promises = new HashMap<>();
  private final Map<Long, Promise> promisesByToken = new HashMap<>();
  private final Map<Integer, ReplicaStatus> initialStatuses = new HashMap<>();

  RestartChecker(Cluster cluster, Node node) {
    this.cluster = cluster;
    this.node = node;
  }

  void onOpened(ReplicaStatus status) {
    initialStatuses.put(status.groupId(), status);
  }

  void onSealed() {
    node.disk
        .restartTokens()
        .forEach((groupId, token) -> promisesByToken.put(token.value(), getPromise(groupId)));
  }

  void checkMessage(GroupMessage groupMessage) {
    int groupId = groupMessage.groupId();
    Message message = groupMessage.message();
    if (message.health() == Health.LOST) {
      cluster.coverage.incrementCount(Path.LOSS_REPORTED);
      Invariant.RESTART_SAFETY.checkCondition(
          node.hasLostReplica(groupId),
          () -> "the undamaged node " + node.nodeId + " reports the loss of group " + groupId);
    } else if (message.health().isTrusted()) {
      Promise last = getPromise(groupId);
      long index =
          message.body() instanceof AppendResponse response && response.accepted()
              ? response.index()
              : 0;
      boolean continued = last.nonce() == message.nonce() && last.term() == message.term();
      promises.put(
          groupId,
          new Promise(
              message.nonce(), message.term(), continued ? Math.max(index, last.index()) : index));
    }
  }

  void checkEvent(ReplicaEvent event) {
    if (event.kind() == ReplicaEvent.Kind.TOKEN_CONFIRMED) {
      RestartToken token = node.disk.restartTokens().get(event.groupId());
      Promise promise = getPromise(event.groupId());
      ReplicaStatus status = requireNonNull(initialStatuses.get(event.groupId()));
      Invariant.RESTART_SAFETY.checkCondition(
          token != null
              && promise.equals(promisesByToken.get(token.value()))
              && status.term() >= promise.term()
              && status.lastIndex() >= promise.index(),
          () -> "node %d is trusted with %s, after %s".formatted(node.nodeId, status, promise));
    }
  }

  private Promise getPromise(int groupId) {
    return promises.getOrDefault(groupId, NO_PROMISE);
  }
}
