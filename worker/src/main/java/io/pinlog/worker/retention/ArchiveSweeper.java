package io.pinlog.worker.retention;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.extension.WorkerContext;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the deletion of an erased stream's archived copies. No store fences an upload, so one
 * that has timed out, or that a deposed leader has started, can be stored after the deletion.
 * Thread-safe.
 */
final class ArchiveSweeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveSweeper.class);
  private static final Duration FIRST_DELAY = Duration.ofSeconds(3);
  private static final int DELAY_FACTOR = 4;

  /** The sixth sweep is the last, 68 minutes after the deletion, unless it fails. */
  private static final Duration LAST_DELAY = Duration.ofSeconds(3072);

  private static final int MAX_TARGET_COUNT = 100_000;

  private record Target(ArchiveLocation location, String streamId) {}

  private record Schedule(long startNanos, Duration delay) {}

  private final WorkerContext context;
  private final BackgroundLoop loop;
  private final AtomicBoolean started = new AtomicBoolean();
  private final Map<Target, Schedule> schedules = new ConcurrentHashMap<>();
  private final Interner<ArchiveLocation> locations = Interners.newWeakInterner();
  private @Nullable String clusterId;

  ArchiveSweeper(WorkerContext context) {
    this.context = context;
    loop =
        new BackgroundLoop(
            context.getEnvironment(), "archive-sweeper", FIRST_DELAY, this::sweepDueTargets);
  }

  /** {@code streamId} must have the tombstone of a deletion on request, which is final. */
  void scheduleSweeps(ArchiveLocation location, String streamId) {
    if (schedules.size() >= MAX_TARGET_COUNT) {
      LOG.warn(
          "Archive {} is not searched again after a deletion: {} deletions are already scheduled",
          location.getUrl(),
          MAX_TARGET_COUNT);
      return;
    }
    schedules.put(new Target(locations.intern(location), streamId), createSchedule(FIRST_DELAY));
    if (started.compareAndSet(false, true)) {
      loop.start();
    }
  }

  @Override
  public void close() {
    loop.close();
  }

  private Duration sweepDueTargets() {
    // An unreachable archive delays the others by only one timeout in each pass.
    Set<ArchiveLocation> failedLocations = new HashSet<>();
    for (Map.Entry<Target, Schedule> entry : List.copyOf(schedules.entrySet())) {
      Target target = entry.getKey();
      Schedule schedule = entry.getValue();
      if (context.getEnvironment().getNanoTime() - schedule.startNanos()
          < schedule.delay().toNanos()) {
        continue;
      }
      // Under another ID, a later upload is from this cluster's original, and may be its only copy.
      if (!target.location().getClusterId().equals(getClusterId())) {
        schedules.remove(target);
        continue;
      }
      if (!failedLocations.contains(target.location()) && !tryDeleteCopies(target)) {
        failedLocations.add(target.location());
      }
      if (schedule.delay().compareTo(LAST_DELAY) < 0) {
        schedules.replace(
            target, schedule, createSchedule(schedule.delay().multipliedBy(DELAY_FACTOR)));
      } else if (failedLocations.contains(target.location())) {
        schedules.replace(target, schedule, createSchedule(LAST_DELAY));
      } else {
        schedules.remove(target, schedule);
      }
    }
    return FIRST_DELAY;
  }

  private static boolean tryDeleteCopies(Target target) {
    try {
      RetentionExtension.openArchive(target.location()).deleteHistory(target.streamId());
      return true;
    } catch (RuntimeException e) {
      LOG.warn(
          "Cannot search an archive for a late upload of a deleted stream: {}", e.getMessage());
      return false;
    }
  }

  private Schedule createSchedule(Duration delay) {
    return new Schedule(context.getEnvironment().getNanoTime(), delay);
  }

  private String getClusterId() {
    if (clusterId == null) {
      clusterId =
          Futures.await(new ClusterClient(context.getExecutor()).getClusterMap()).getClusterId();
    }
    return clusterId;
  }
}
