package io.pinlog.server.scrub;

import io.pinlog.api.v1.ReplicaScrubRequest;
import io.pinlog.api.v1.ReplicaScrubResult;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.replica.Replica;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The node on which a {@link ScrubService} runs. Thread-safe. */
public interface ScrubHost {
  /** The local replica of a group. */
  record ScrubbedReplica(Replica<?> replica, GroupStateMachine stateMachine) {}

  /** Returns the open replicas by group ID. */
  Map<Integer, ScrubbedReplica> getReplicas();

  /** Returns the cluster's active level. */
  int getFeatureLevel();

  String describeNode(long nodeId);

  /** Delivers {@code request} to the service of a node, which may be this one, with a timeout. */
  CompletableFuture<ReplicaScrubResult> sendRequest(long nodeId, ReplicaScrubRequest request);
}
