package io.pinlog.api;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.DeferredFinalization;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.SnapshotKey;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.api.v1.WithdrawnWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lookups in a {@link Deployment}. */
public final class Deployments {
  private Deployments() {}

  public static @Nullable StreamTypeDeployment findStreamType(
      Deployment deployment, String streamType) {
    for (StreamTypeDeployment candidate : deployment.getStreamTypesList()) {
      if (candidate.getStreamType().equals(streamType)) {
        return candidate;
      }
    }
    return null;
  }

  /** Returns the releases that execute steps of a version, or null if the version is not served. */
  public static @Nullable VersionAssignment findAssignment(
      Deployment deployment, String streamType, int logicVersion) {
    StreamTypeDeployment type = findStreamType(deployment, streamType);
    return type == null ? null : findAssignment(type, logicVersion);
  }

  public static @Nullable VersionAssignment findAssignment(
      StreamTypeDeployment type, int logicVersion) {
    return searchAssignments(type.getVersionsList(), logicVersion);
  }

  /** Like {@link #findAssignment}, but also finds a suspended version. */
  public static @Nullable VersionAssignment findReplayAssignment(
      Deployment deployment, String streamType, int logicVersion) {
    StreamTypeDeployment type = findStreamType(deployment, streamType);
    if (type == null) {
      return null;
    }
    VersionAssignment served = findAssignment(type, logicVersion);
    return served != null
        ? served
        : searchAssignments(type.getSuspendedVersionsList(), logicVersion);
  }

  /** Returns the served versions, then the suspended ones. */
  public static List<VersionAssignment> listAssignments(StreamTypeDeployment type) {
    return Stream.concat(type.getVersionsList().stream(), type.getSuspendedVersionsList().stream())
        .toList();
  }

  /** Returns the logic version on which a new stream in {@code slot} starts. */
  public static int getStartVersion(StreamTypeDeployment type, int slot) {
    return slot * 100L < (long) type.getRampPercent() * Slots.COUNT
        ? type.getRampVersion()
        : type.getStartVersion();
  }

  /** Returns the assignment of a new stream in {@code slot}, or null if the type has none. */
  public static @Nullable VersionAssignment findStartAssignment(
      Deployment deployment, String streamType, int slot) {
    StreamTypeDeployment type = findStreamType(deployment, streamType);
    return type == null ? null : findAssignment(type, getStartVersion(type, slot));
  }

  /** Returns every release that a node needs in order to run or replay {@code deployment}. */
  public static Set<ByteString> getReferencedReleases(Deployment deployment) {
    Set<ByteString> releases = new LinkedHashSet<>();
    releases.add(deployment.getCurrentRelease());
    deployment
        .getBindingTable()
        .getBindingsList()
        .forEach(entry -> releases.add(entry.getRelease()));
    deployment.getSuppliersList().forEach(supplier -> releases.add(supplier.getRelease()));
    deployment.getPatchedProjectorsList().forEach(entry -> releases.add(entry.getPatched()));
    deployment
        .getSuspendedProjectorsList()
        .forEach(supplier -> releases.add(supplier.getRelease()));
    for (StreamTypeDeployment type : deployment.getStreamTypesList()) {
      for (VersionAssignment assignment : listAssignments(type)) {
        releases.add(assignment.getRelease());
        releases.add(assignment.getShadowRelease());
      }
    }
    releases.remove(ByteString.EMPTY);
    return releases;
  }

  private static @Nullable VersionAssignment searchAssignments(
      List<VersionAssignment> sortedAssignments, int logicVersion) {
    int low = 0;
    int high = sortedAssignments.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      VersionAssignment assignment = sortedAssignments.get(middle);
      if (assignment.getLogicVersion() == logicVersion) {
        return assignment;
      } else if (assignment.getLogicVersion() < logicVersion) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return null;
  }

  /** Returns the releases that the application uses, is about to use, or can roll back to. */
  public static Set<ByteString> getRetainedReleases(ApplicationState state) {
    Set<ByteString> releases = getReferencedReleases(state.getDeployment());
    releases.addAll(getReferencedReleases(state.getPlannedDeployment()));
    releases.addAll(state.getRollbackReleasesList());
    return releases;
  }

  /** Returns the retained releases, and the retired ones that a {@link WithdrawnWriter} needs. */
  public static Set<ByteString> getStoredReleases(ApplicationState state) {
    Set<ByteString> releases = getRetainedReleases(state);
    state.getDeployment().getStreamTypesList().stream()
        .flatMap(type -> listAssignments(type).stream())
        .flatMap(assignment -> listWithdrawnWriters(assignment).stream())
        .forEach(
            writer -> {
              releases.add(writer.getRestoredRelease());
              writer.getSourceReleasesList().forEach(source -> releases.add(source.getRelease()));
            });
    return releases;
  }

  public static boolean usesSnapshot(Deployment deployment, SnapshotKey snapshot) {
    VersionAssignment assignment =
        findReplayAssignment(
            deployment, StreamIds.getType(snapshot.getStreamId()), snapshot.getLogicVersion());
    return assignment != null
        && (hasRecentSnapshots(assignment, snapshot.getRelease())
            || listFormerShadows(assignment).contains(snapshot.getRelease()));
  }

  /** Returns whether {@code release} serves or shadows the version, or is ready for a rollback. */
  public static boolean keepsSnapshots(
      Deployment deployment, String streamType, int logicVersion, ByteString release) {
    VersionAssignment assignment = findReplayAssignment(deployment, streamType, logicVersion);
    return assignment != null && hasRecentSnapshots(assignment, release);
  }

  private static boolean hasRecentSnapshots(VersionAssignment assignment, ByteString release) {
    return assignment.getRelease().equals(release)
        || assignment.getShadowRelease().equals(release)
        || assignment.getPreviousRelease().equals(release);
  }

  /** Returns the shadows of the takeovers whose finalization is deferred, oldest first. */
  public static List<ByteString> listFormerShadows(VersionAssignment assignment) {
    return assignment.getDeferredFinalizationsList().stream()
        .map(DeferredFinalization::getShadowRelease)
        .toList();
  }

  public static boolean hasDeferredFinalization(Deployment deployment) {
    return deployment.getStreamTypesList().stream()
        .flatMap(type -> listAssignments(type).stream())
        .anyMatch(assignment -> assignment.getDeferredFinalizationsCount() > 0);
  }

  /** Returns the former shadows and then the current one, if any. */
  public static List<ByteString> listShadows(VersionAssignment assignment) {
    return listPendingFinalizations(assignment).stream()
        .map(DeferredFinalization::getShadowRelease)
        .toList();
  }

  /** Returns the deferred finalizations, and then the one of the current shadow, if any. */
  public static List<DeferredFinalization> listPendingFinalizations(VersionAssignment assignment) {
    List<DeferredFinalization> pending = new ArrayList<>(assignment.getDeferredFinalizationsList());
    if (!assignment.getShadowRelease().isEmpty()) {
      pending.add(
          DeferredFinalization.newBuilder()
              .setShadowRelease(assignment.getShadowRelease())
              .setQueryCheck(assignment.getQueryCheck())
              .build());
    }
    return pending;
  }

  /**
   * Returns whether a rollback has withdrawn the version, so that no stream may move to it. Below
   * feature level 5, that is known only until a deploy passes the version.
   */
  public static boolean isWithdrawn(StreamTypeDeployment type, int logicVersion) {
    if (logicVersion == type.getStartVersion() || logicVersion == type.getRampVersion()) {
      return false;
    }
    return logicVersion > Math.max(type.getStartVersion(), type.getRampVersion())
        || type.getWithdrawnVersionsList().contains(logicVersion);
  }

  /** Returns the writers whose stored states still need a check. */
  public static List<WithdrawnWriter> listWithdrawnWriters(VersionAssignment assignment) {
    return assignment.getWithdrawnWritersCount() == 0
        ? List.of()
        : assignment.getWithdrawnWritersList().stream()
            .filter(writer -> !writer.getRestoredRelease().isEmpty())
            .toList();
  }

  /** Returns whether one of {@code releases} may replay the histories of {@code writer}. */
  public static boolean containsReader(Collection<ByteString> releases, WithdrawnWriter writer) {
    return releases.contains(writer.getWithdrawnRelease())
        || writer.getRemainingReleasesList().stream().anyMatch(releases::contains);
  }

  /** Sums two counts of the same logic version. */
  public static VersionCount addVersionCounts(VersionCount left, VersionCount right) {
    return left.toBuilder()
        .setOpenCount(left.getOpenCount() + right.getOpenCount())
        .setClosedCount(left.getClosedCount() + right.getClosedCount())
        .setParkedCount(left.getParkedCount() + right.getParkedCount())
        .setMigratedCount(left.getMigratedCount() + right.getMigratedCount())
        .build();
  }

  /** Returns the handoff of a whole partition to its target deployment, without a request ID. */
  public static HandoffRequest.Builder createHandoff(ApplicationOwnership stored, String newOwner) {
    return HandoffRequest.newBuilder()
        .setApplication(stored.getApplication())
        .setExpectedEpoch(
            stored.getRangesList().stream()
                .mapToLong(range -> range.getOwnership().getEpoch())
                .max()
                .orElse(0))
        .setNewOwner(newOwner)
        .setGeneration(stored.getDeployments(stored.getDeploymentsCount() - 1).getGeneration());
  }

  /** Returns whether two declarations of a projection share their stored rows. */
  public static boolean haveSameRows(ProjectionManifest left, ProjectionManifest right) {
    return left.toBuilder()
        .setForgetsDeletedStreams(right.getForgetsDeletedStreams())
        .build()
        .equals(right);
  }
}
