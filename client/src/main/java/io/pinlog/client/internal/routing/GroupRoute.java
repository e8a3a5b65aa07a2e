package io.pinlog.client.internal.routing;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Where to send one group's requests. Only the router's event loop modifies a route. */
final class GroupRoute {
  /** Null while the leader is unknown. */
  volatile @Nullable NodeConnection leader;

  List<String> replicaAddresses = List.of();

  /**
   * Calls that wait for a leader. One of them at a time probes the replicas. The oldest are sent
   * first, because a new leader can take as long for the backlog as the election took.
   */
  final Queue<Call> waitingCalls =
      new PriorityQueue<>(Comparator.comparingLong(call -> call.startNanos));

  int nextReplicaIndex;

  /** While set, it forwards the calls to a leader that this client cannot reach. */
  @Nullable NodeConnection relay;

  /**
   * The leader that replicas name although it does not answer, and when they first and last did.
   */
  @Nullable NodeConnection unreachableLeader;

  long firstReportNanos;
  long lastReportNanos;

  /** The calls since {@link #countStartNanos}, up to a limit. Any thread may lose an increment. */
  volatile int callCount;

  long countStartNanos;
}
