package io.pinlog.worker.projection;

import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.ProjectionCheckpointOrBuilder;
import io.pinlog.api.v1.SubscriptionCursor;
import java.util.ArrayList;
import java.util.List;

/** Moves the builds of keyed rows between the roles that a checkpoint gives them. */
final class Checkpoints {
  private Checkpoints() {}

  /** Build IDs only increase, so that a new build never has rows. */
  static long getNextBuildId(ProjectionCheckpoint checkpoint) {
    return 1
        + Math.max(
            checkpoint.getLastDiscardedBuildId(),
            Math.max(checkpoint.getLive().getBuildId(), checkpoint.getPending().getBuildId()));
  }

  /** Returns the builds from before each split, from the widest slot range to the narrowest. */
  static List<ProjectionBuild> listInheritedBuilds(ProjectionCheckpointOrBuilder checkpoint) {
    List<ProjectionBuild> builds = new ArrayList<>(checkpoint.getLaterInheritedList());
    if (checkpoint.hasInherited()) {
      builds.addFirst(checkpoint.getInherited());
    }
    return builds;
  }

  /** Keeps the earlier inherited builds too: this partition cannot tell which one readers get. */
  static void inheritLiveBuild(ProjectionCheckpoint.Builder next) {
    recordPendingProgress(next);
    long highestIndex =
        Math.max(
            ProjectionRunner.getHighestIndex(next.getLive().getCursor()),
            ProjectionRunner.getHighestIndex(next.getPending().getCursor()));
    next.getLiveBuilder().getCursorBuilder().setHighIndex(highestIndex);
    if (listInheritedBuilds(next).isEmpty()) {
      next.setInherited(next.getLive());
    } else {
      next.addLaterInherited(next.getLive());
    }
    next.clearLive();
  }

  static void discardInheritedBuilds(ProjectionCheckpoint.Builder next) {
    for (ProjectionBuild build : listInheritedBuilds(next)) {
      next.addObsoleteBuildIds(build.getBuildId());
      addReachedCursor(next, build.getCursor());
    }
    next.clearInherited().clearLaterInherited();
  }

  static void discardPendingBuild(ProjectionCheckpoint.Builder next) {
    if (next.hasPending()) {
      recordPendingProgress(next);
      long buildId = next.getPending().getBuildId();
      next.addObsoleteBuildIds(buildId).setLastDiscardedBuildId(buildId).clearPending();
    }
  }

  /** During a change of version, readers may have seen the pending build. */
  private static void recordPendingProgress(ProjectionCheckpoint.Builder next) {
    SubscriptionCursor cursor = next.getPending().getCursor();
    if (next.hasLive()
        && next.getPending().getVersion() != next.getLive().getVersion()
        && ProjectionRunner.getHighestIndex(cursor) > next.getLive().getCursor().getLowIndex()) {
      addReachedCursor(next, cursor);
    }
  }

  /** Keeps the highest index of each slot range. No read returns rows that are behind it. */
  static void addReachedCursor(ProjectionCheckpoint.Builder next, SubscriptionCursor cursor) {
    SubscriptionCursor.Builder reached =
        next.getReachedCursorsBuilderList().stream()
            .filter(other -> other.getSlots().equals(cursor.getSlots()))
            .findFirst()
            .orElseGet(() -> next.addReachedCursorsBuilder().setSlots(cursor.getSlots()));
    reached.setLowIndex(Math.max(reached.getLowIndex(), ProjectionRunner.getHighestIndex(cursor)));
  }

  static void replaceLiveBuild(ProjectionCheckpoint.Builder next, ProjectionBuild build) {
    if (next.hasLive()) {
      next.addObsoleteBuildIds(next.getLive().getBuildId());
    }
    next.setLive(build);
  }
}
