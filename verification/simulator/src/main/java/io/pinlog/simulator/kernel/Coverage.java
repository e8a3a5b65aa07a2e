package io.pinlog.simulator.kernel;

import io.pinlog.core.replica.ReplicaEvent;
import io.pinlog.core.replica.ReplicaException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts the faults and recovery paths that runs have reached. */
public final class Coverage {
  /** The paths that are not a {@link Fault}, a replica event or a refusal. */
  public enum Path {
    FRAME_LOST,
    FRAME_DUPLICATED,
    FRAME_DELAYED,
    FRAME_REORDERED,
    UNSYNCED_WRITE_LOST,
    UNSYNCED_WRITE_TORN,
    STOPPED_ON_IO_ERROR,
    CORRUPTION_FOUND_AT_OPEN,
    STORE_QUARANTINED,
    BOOTSTRAPPED_AGAIN,
    BOOTSTRAPPED_WITH_OUTDATED_MAP,
    LEADER_ELECTED,
    LEADER_ELECTED_WHILE_RECOVERING,
    LEADERSHIP_TRANSFERRED,
    REPLICA_RECOVERED,
    LEARNER_PROMOTED,
    VOTER_REPLACED,
    PLANNED_MOVE_COMPLETED,
    GROUP_REGROWN,
    MEMBER_REMOVED,
    REPLICA_DELETED,
    NODE_DECLARED_LOST,
    LOSS_REPORTED,
    FINALIZATION_REFUSED,
    OLD_BUILD_REFUSED,
    SPLIT_COMPLETED,
    CHILD_BOOTSTRAPPED_FROM_MAP,
    SPLIT_WITH_OPEN_CHILD,
    WRONG_PARTITION_REFUSED,
    APPEND_COMMITTED,
    APPEND_DEDUPLICATED,
    STALE_EPOCH_REFUSED,
    WRONG_POSITION_REFUSED,
    HANDOFF_COMMITTED,
    HANDOFF_DEDUPLICATED,
    SNAPSHOT_RETURNED,
    READ_COMPLETED,
    METADATA_WRITTEN,
    METADATA_CONFLICT
  }

  private final Map<Enum<?>, Long> counts = new LinkedHashMap<>();

  /** Creates the counts of a replication run. */
  public Coverage() {
    this(
        Stream.<Enum<?>[]>of(
                Fault.values(),
                Path.values(),
                ReplicaEvent.Kind.values(),
                ReplicaException.Reason.values())
            .flatMap(Arrays::stream)
            .toList());
  }

  /** Reports each of {@code keys} even if its count stays 0. */
  public Coverage(List<? extends Enum<?>> keys) {
    keys.forEach(key -> counts.put(key, 0L));
  }

  public void incrementCount(Enum<?> key) {
    counts.merge(key, 1L, Long::sum);
  }

  public void addFaultCounts(Coverage other) {
    for (Fault fault : Fault.values()) {
      counts.merge(fault, other.counts.getOrDefault(fault, 0L), Long::sum);
    }
  }

  public void addCounts(Coverage other) {
    other.counts.forEach((key, count) -> counts.merge(key, count, Long::sum));
  }

  /** Returns every count, zeros included, by a name such as {@code Fault.CRASH}. */
  public Map<String, Long> getCounts() {
    Map<String, Long> namedCounts = new LinkedHashMap<>();
    counts.forEach(
        (key, count) ->
            namedCounts.put(key.getDeclaringClass().getSimpleName() + "." + key.name(), count));
    return namedCounts;
  }
}
