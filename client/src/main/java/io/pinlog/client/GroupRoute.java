package io.pinlog.client;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Where to send one group's requests. Only the router's event loop modifies a route. */
final class GroupRoute {
  /** Null while the leader is unknown. */
  volatile @Nullable NodeConnection leader;

  List<String> replicaAddresses = List.of();

  /** Calls that wait for a leader. One of them at a time probes the replicas. */
  final Queue<Call> waitingCalls = new ArrayDeque<>();

  int nextReplicaIndex;
}
