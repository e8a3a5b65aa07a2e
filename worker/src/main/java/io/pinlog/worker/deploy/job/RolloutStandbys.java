package io.pinlog.worker.deploy.job;

import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.worker.deploy.plan.RolloutJobs;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.stream.Standby;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts standbys, and stops those whose rollout has ended. A standby outlives its partition's
 * preparation job, so no job learns that the rollout has failed elsewhere. Thread-safe.
 */
final class RolloutStandbys {
  private static final Logger LOG = LoggerFactory.getLogger(RolloutStandbys.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(3);

  private final WorkerContext context;
  private final Supplier<List<ApplicationState>> applications;

  // One thread polls while this is not empty.
  private final Set<Standby> standbys = new LinkedHashSet<>();

  RolloutStandbys(WorkerContext context, Supplier<List<ApplicationState>> applications) {
    this.context = context;
    this.applications = applications;
  }

  synchronized Standby findOrStartStandby(int groupId, List<VersionRelease> targets) {
    Standby standby = context.findOrStartStandby(groupId, targets);
    if (standbys.isEmpty()) {
      Thread.startVirtualThread(this::pollRollouts);
    }
    standbys.add(standby);
    return standby;
  }

  private void pollRollouts() {
    try {
      for (List<Standby> running = retainRunning(); !running.isEmpty(); running = retainRunning()) {
        context.getEnvironment().sleepFor(POLL_INTERVAL);
        if (running.stream().anyMatch(Standby::isRunning)) {
          stopUnusedStandbys(running);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Each of {@code candidates} started before this read, which therefore includes its rollout. */
  private void stopUnusedStandbys(List<Standby> candidates) {
    try {
      List<List<VersionRelease>> usedTargets =
          applications.get().stream()
              .map(state -> RolloutJobs.listPreparedTargets(state.getRollout()))
              .toList();
      candidates.stream()
          .filter(standby -> !usedTargets.contains(standby.getTargets().listTargets()))
          .forEach(Standby::stopFollowing);
    } catch (RuntimeException | OutOfMemoryError e) {
      LOG.debug("Cannot read the rollouts of {} standbys", candidates.size(), e);
    }
  }

  private synchronized List<Standby> retainRunning() {
    standbys.removeIf(standby -> !standby.isRunning());
    return List.copyOf(standbys);
  }
}
