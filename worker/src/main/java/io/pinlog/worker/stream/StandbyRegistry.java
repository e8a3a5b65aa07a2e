package io.pinlog.worker.stream;

import io.pinlog.worker.logic.VersionReleases;
import io.pinlog.worker.ownership.OwnedPartition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The running standbys, at most one for each stream type of a partition. Thread-safe. */
final class StandbyRegistry {
  private record Key(int groupId, String streamType) {}

  private final Map<Key, Standby> standbys = new ConcurrentHashMap<>();

  @Nullable Standby findStandby(OwnedPartition partition, String streamType) {
    Standby standby =
        standbys.isEmpty() ? null : standbys.get(new Key(partition.getGroupId(), streamType));
    return standby != null && standby.isRunning() ? standby : null;
  }

  /** Returns the running standby of {@code targets}, or starts one that replaces any other. */
  synchronized Standby findOrStartStandby(
      OwnedPartition partition, VersionReleases targets, StandbyReplayer replayer) {
    partition.checkNotRevoked();
    for (String streamType : targets.getStreamTypes()) {
      Standby existing = findStandby(partition, streamType);
      if (existing != null && existing.getTargets().listTargets().equals(targets.listTargets())) {
        return existing;
      } else if (existing != null) {
        existing.stopFollowing();
      }
    }
    Standby standby = new Standby(partition, targets, replayer);
    List<Key> keys =
        targets.getStreamTypes().stream()
            .map(type -> new Key(partition.getGroupId(), type))
            .toList();
    keys.forEach(key -> standbys.put(key, standby));
    partition.startThread(
        () -> {
          try {
            standby.followStreams();
          } finally {
            standby.stopFollowing();
            keys.forEach(key -> standbys.remove(key, standby));
          }
        });
    return standby;
  }
}
