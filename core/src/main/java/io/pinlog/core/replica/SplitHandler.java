package io.pinlog.core.replica;

import io.pinlog.raft.Checkpoint;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The node's part in the splits of its replicas. Called on the event loop; must not block. */
public interface SplitHandler {
  /**
   * Yields the node's replica of a child, which it bootstraps from {@code origin} unless it is
   * open. Yields nothing if the node may ever have deleted a replica of that group.
   */
  CompletableFuture<Optional<Replica<?>>> openChild(int childId, Checkpoint origin);

  /**
   * Returns whether the replica's state results from a split, and the node does not know that a
   * majority of the child's voters have had the child's state.
   */
  boolean isSplitIncomplete(int groupId);
}
