package io.pinlog.worker.projection;

import com.google.common.primitives.Longs;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.DeployedBuild;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.projection.BuildTargets.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Edits a checkpoint of keyed rows, so that it has the builds that a generation names. */
final class Checkpoints {
  private final ProjectionCheckpoint.Builder next;

  /** The stored builds that have no role in {@code next} yet, the live one first. */
  private final List<ProjectionBuild> unassigned = new ArrayList<>();

  private final ProjectionBuild storedLive;
  private final SlotRange slots;
  private long lastBuildId;

  private Checkpoints(ProjectionCheckpoint stored, OwnedApplication ownership) {
    next =
        stored.toBuilder()
            .setFormatVersion(RowTables.FORMAT_VERSION)
            .setEpoch(ownership.epoch())
            .clearLive()
            .clearPending()
            .clearInherited()
            .clearLaterInherited();
    storedLive = stored.getLive();
    slots = ownership.slots();
    lastBuildId =
        Longs.max(
            stored.getLastDiscardedBuildId(),
            storedLive.getBuildId(),
            stored.getPending().getBuildId());
    Stream.of(storedLive, stored.getPending())
        .filter(ProjectionBuild::hasCursor)
        .forEach(unassigned::add);
    // Release 0.3.0 kept the rows from before a split until the halves had computed their own.
    Stream.concat(Stream.of(stored.getInherited()), stored.getLaterInheritedList().stream())
        .filter(ProjectionBuild::hasCursor)
        .forEach(
            inherited -> {
              next.addObsoleteBuildIds(inherited.getBuildId());
              addReachedCursor(inherited.getCursor());
            });
  }

  /**
   * Returns the checkpoint that an owner stores first. A named build that {@code stored} lacks
   * starts at log index 0, and the rows of any other build become obsolete.
   */
  static ProjectionCheckpoint assignBuilds(
      ProjectionCheckpoint stored, OwnedApplication ownership, BuildTargets targets, long timeMs) {
    Checkpoints editor = new Checkpoints(stored, ownership);
    ProjectionCheckpoint.Builder next = editor.next;
    next.setVersion(targets.declared().getVersion())
        .setStreamType(targets.declared().getStreamType());
    if (targets.findDeployed().isPresent()) {
      next.setLive(editor.takeBuild(targets.getLiveBuild(), timeMs));
      targets
          .findBuild(Role.PENDING)
          .ifPresent(target -> next.setPending(editor.takeBuild(target, timeMs)));
    } else {
      editor.keepStoredBuilds(stored, targets, timeMs);
    }
    return editor.discardUnassigned().build();
  }

  /**
   * Returns a checkpoint without builds. It remains, because its epoch fences earlier runners.
   *
   * @param keepsWatermarks whether later rows must reach the discarded ones before they are read
   */
  static ProjectionCheckpoint.Builder discardAllBuilds(
      ProjectionCheckpoint stored, OwnedApplication ownership, boolean keepsWatermarks) {
    Checkpoints editor = new Checkpoints(stored, ownership);
    ProjectionCheckpoint.Builder next = editor.discardUnassigned().clearVersion();
    // Release 0.3.0 takes a checkpoint without a live build for an absent one.
    next.getLiveBuilder().setBuildId(editor.lastBuildId + 1);
    return keepsWatermarks ? next : next.clearReachedCursors();
  }

  /** Returns the watermark that rows of {@code slots} need, because earlier reads have had it. */
  static long getReachedIndex(ProjectionCheckpoint checkpoint, SlotRange slots) {
    return checkpoint.getReachedCursorsList().stream()
        .filter(reached -> Slots.overlapsRange(reached.getSlots(), slots))
        .mapToLong(SubscriptionCursor::getLowIndex)
        .max()
        .orElse(0);
  }

  private ProjectionBuild takeBuild(DeployedBuild target, long timeMs) {
    return unassigned.stream()
        .filter(stored -> BuildTargets.matchesTarget(stored, target))
        .findFirst()
        .flatMap(this::continueBuild)
        .orElseGet(() -> startBuild(target, timeMs).setIsDivided(true).build());
  }

  private void keepStoredBuilds(ProjectionCheckpoint stored, BuildTargets targets, long timeMs) {
    if (!storedLive.hasCursor()) {
      next.setLive(startBuild(targets.getLiveBuild(), timeMs));
      return;
    }
    DeployedBuild restarted =
        DeployedBuild.newBuilder()
            .setManifest(targets.getManifest(storedLive))
            .setRelease(storedLive.getRelease())
            .build();
    next.setLive(
        continueBuild(storedLive)
            .orElseGet(
                () ->
                    startBuild(restarted, timeMs)
                        .setGeneration(storedLive.getGeneration())
                        .build()));
    if (stored.hasPending()) {
      continueBuild(stored.getPending()).ifPresent(next::setPending);
    }
  }

  /** Returns empty if the partition has split, and the rows cannot be divided. */
  private Optional<ProjectionBuild> continueBuild(ProjectionBuild stored) {
    if (!stored.getIsDivided() && !stored.getCursor().getSlots().equals(slots)) {
      return Optional.empty();
    }
    unassigned.remove(stored);
    return Optional.of(
        stored.toBuilder().setCursor(stored.getCursor().toBuilder().setSlots(slots)).build());
  }

  /** Storage IDs only increase, so a new build never has rows. */
  private ProjectionBuild.Builder startBuild(DeployedBuild target, long timeMs) {
    return BuildTargets.createBuild(target, slots, timeMs).setBuildId(++lastBuildId);
  }

  private ProjectionCheckpoint.Builder discardUnassigned() {
    for (ProjectionBuild build : unassigned) {
      next.addObsoleteBuildIds(build.getBuildId())
          .setLastDiscardedBuildId(Math.max(next.getLastDiscardedBuildId(), build.getBuildId()));
      if (build.equals(storedLive)) {
        addReachedCursor(build.getCursor());
      }
    }
    return next;
  }

  private void addReachedCursor(SubscriptionCursor cursor) {
    SubscriptionCursor.Builder reached =
        next.getReachedCursorsBuilderList().stream()
            .filter(other -> other.getSlots().equals(cursor.getSlots()))
            .findFirst()
            .orElseGet(() -> next.addReachedCursorsBuilder().setSlots(cursor.getSlots()));
    reached.setLowIndex(Math.max(reached.getLowIndex(), BuildFeed.getHighestIndex(cursor)));
  }
}
