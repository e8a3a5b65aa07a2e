package io.pinlog.worker.deploy.plan;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.DeferredFinalization;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionChange;
import io.pinlog.api.v1.VersionChangeKind;
import io.pinlog.api.v1.WithdrawnWriter;
import io.pinlog.engine.check.SchemaCheck;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;

/** Derives the next deployment from the current one, and records each version's change. */
final class DeploymentEditor {
  record VersionKey(String streamType, int logicVersion) {
    static final Comparator<VersionKey> ORDER =
        Comparator.comparing(VersionKey::streamType).thenComparingInt(VersionKey::logicVersion);
  }

  private final Deployment current;
  private final Deployment.Builder header;
  private final Map<String, StreamTypeDeployment.Builder> types = new TreeMap<>();
  private final Map<VersionKey, VersionAssignment> assignments = new TreeMap<>(VersionKey.ORDER);
  private final Set<VersionKey> suspendedVersions = new HashSet<>();
  private final List<VersionChange> changes = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();

  DeploymentEditor(Deployment current) {
    this.current = current;
    header = current.toBuilder().clearStreamTypes();
    for (StreamTypeDeployment type : current.getStreamTypesList()) {
      types.put(type.getStreamType(), type.toBuilder().clearVersions().clearSuspendedVersions());
      for (VersionAssignment assignment : type.getVersionsList()) {
        assignments.put(
            new VersionKey(type.getStreamType(), assignment.getLogicVersion()), assignment);
      }
      for (VersionAssignment assignment : type.getSuspendedVersionsList()) {
        VersionKey key = new VersionKey(type.getStreamType(), assignment.getLogicVersion());
        assignments.put(key, assignment);
        suspendedVersions.add(key);
      }
    }
  }

  /** Returns the served and the suspended versions. */
  List<VersionKey> listVersions() {
    return List.copyOf(assignments.keySet());
  }

  boolean containsVersion(VersionKey key) {
    return assignments.containsKey(key);
  }

  boolean isSuspended(VersionKey key) {
    return suspendedVersions.contains(key);
  }

  VersionAssignment getAssignment(VersionKey key) {
    return requireNonNull(assignments.get(key));
  }

  /** Returns the type's start and ramp settings, adding the type if it is new. */
  StreamTypeDeployment.Builder editStreamType(String streamType) {
    return types.computeIfAbsent(
        streamType, name -> StreamTypeDeployment.newBuilder().setStreamType(name));
  }

  ByteString getCurrentRelease() {
    return header.getCurrentRelease();
  }

  void setCurrentRelease(ByteString release, List<ProjectionManifest> projections) {
    header.setCurrentRelease(release).clearProjections().addAllProjections(projections);
  }

  void addVersion(VersionKey key, ReleaseManifest release) {
    applyChange(VersionChangeKind.VERSION_ADDED, key, createAssignment(key, release));
  }

  /** Ends the previous takeover's shadows first, because a version has at most one. */
  void takeOverVersions(Map<VersionKey, ReleaseManifest> releases, boolean shadowed) {
    if (!releases.isEmpty()) {
      deferFinalization();
      clearPreviousReleases(_ -> true);
    }
    releases.forEach(
        (key, release) ->
            applyChange(
                VersionChangeKind.VERSION_TAKEN_OVER,
                key,
                createAssignment(key, release)
                    .setShadowRelease(
                        shadowed ? getAssignment(key).getRelease() : ByteString.EMPTY)));
  }

  void finalizeVersions() {
    for (VersionKey key : listVersions()) {
      VersionAssignment assignment = getAssignment(key);
      if (isUnfinalized(assignment)) {
        // The last withdrawn release that replays a diverged stream computes its query result.
        List<ByteString> restoredShadows =
            assignment.getDeferredFinalizationsList().stream()
                .filter(DeferredFinalization::getRestored)
                .map(DeferredFinalization::getShadowRelease)
                .filter(shadow -> !shadow.equals(assignment.getRelease()))
                .distinct()
                .toList();
        applyChange(
            VersionChangeKind.VERSION_FINALIZED,
            key,
            excludeWithdrawn(endShadow(assignment), Deployments.listFormerShadows(assignment))
                .addAllWithdrawnReleases(restoredShadows.reversed())
                .clearDeferredFinalizations());
      }
    }
  }

  static boolean isUnfinalized(VersionAssignment assignment) {
    return !assignment.getShadowRelease().isEmpty()
        || assignment.getDeferredFinalizationsCount() > 0;
  }

  /**
   * Verifying the closed histories can take hours, so the next finalization does that. The open
   * streams are verified now, because the serving release will judge their steps as the next
   * shadow.
   */
  private void deferFinalization() {
    for (VersionKey key : listVersions()) {
      VersionAssignment assignment = getAssignment(key);
      ByteString shadow = assignment.getShadowRelease();
      if (!shadow.isEmpty()) {
        applyChange(
            VersionChangeKind.VERSION_FINALIZATION_DEFERRED,
            key,
            excludeWithdrawn(endShadow(assignment), List.of(shadow))
                .addWithdrawnReleases(shadow)
                .addDeferredFinalizations(
                    Deployments.listPendingFinalizations(assignment).getLast()));
      }
    }
  }

  private static VersionAssignment endShadow(VersionAssignment assignment) {
    return excludeWithdrawn(assignment, List.of(assignment.getRelease()))
        .clearShadowRelease()
        .clearQueryCheck()
        .build();
  }

  /** A query check from below feature level 4 lacks the time of its takeover. */
  void setCheckStartTimes(long timeMs) {
    assignments.replaceAll(
        (_, assignment) ->
            assignment.hasQueryCheck()
                ? assignment.toBuilder()
                    .setQueryCheck(assignment.getQueryCheck().toBuilder().setStartTimeMs(timeMs))
                    .build()
                : assignment);
  }

  /** Keeps each shadow ready for a rollback beyond the finalization. */
  void keepShadowsAsPreviousReleases() {
    assignments.replaceAll(
        (_, assignment) ->
            assignment.toBuilder().setPreviousRelease(assignment.getShadowRelease()).build());
  }

  /** Stops keeping the selected releases ready for a rollback. */
  void clearPreviousReleases(Predicate<ByteString> selector) {
    assignments.replaceAll(
        (_, assignment) ->
            selector.test(assignment.getPreviousRelease())
                ? assignment.toBuilder().clearPreviousRelease().build()
                : assignment);
  }

  /** Hands a version back to its shadow release, if it has one. */
  void revertVersion(VersionKey key, Function<ByteString, ReleaseManifest> manifests) {
    ByteString shadowRelease = getAssignment(key).getShadowRelease();
    if (!shadowRelease.isEmpty()) {
      applyChange(
          VersionChangeKind.VERSION_REVERTED,
          key,
          createAssignment(key, manifests.apply(shadowRelease)));
    }
  }

  /**
   * Hands a version to {@code release} without a shadow, so that nothing can revert the change.
   *
   * @param formerShadows decide for the closed streams until {@code release} is finalized
   */
  void restoreVersion(
      VersionKey key, ReleaseManifest release, List<DeferredFinalization> formerShadows) {
    VersionAssignment previous = getAssignment(key);
    // A shadow can replay whatever the release under it has written.
    ByteString withdrawnRelease =
        previous.getShadowRelease().isEmpty() ? previous.getRelease() : previous.getShadowRelease();
    SequencedSet<ByteString> withdrawn = new LinkedHashSet<>(previous.getWithdrawnReleasesList());
    formerShadows.forEach(shadow -> withdrawn.add(shadow.getShadowRelease()));
    withdrawn.addLast(withdrawnRelease);
    // The last that replays a diverged stream answers for it, so the verified release must be last.
    Deployments.listFormerShadows(previous).reversed().forEach(withdrawn::addLast);
    withdrawn.remove(release.getRelease());
    applyChange(
        VersionChangeKind.VERSION_RESTORED,
        key,
        createAssignment(key, release)
            .clearWithdrawnReleases()
            .addAllWithdrawnReleases(withdrawn)
            .clearDeferredFinalizations()
            .addAllDeferredFinalizations(formerShadows)
            .clearUnverifiedReleases()
            .addAllUnverifiedReleases(
                RestoredShadows.listUnverifiedReleases(previous, formerShadows, withdrawn)));
  }

  /** Ends the use of a withdrawn release, after every history has been verified without it. */
  void removeWithdrawnRelease(VersionKey key, ByteString release) {
    VersionAssignment.Builder assignment = excludeWithdrawn(getAssignment(key), List.of(release));
    for (WithdrawnWriter.Builder writer : assignment.getWithdrawnWritersBuilderList()) {
      if (writer.getWithdrawnRelease().equals(release)) {
        writer.addAllRemainingReleases(assignment.getWithdrawnReleasesList());
      }
    }
    applyChange(VersionChangeKind.VERSION_FINALIZED, key, assignment);
  }

  private static VersionAssignment.Builder excludeWithdrawn(
      VersionAssignment assignment, List<ByteString> releases) {
    VersionAssignment.Builder builder = assignment.toBuilder();
    // A retired release that serves again reads the states of its own entries.
    builder.getWithdrawnWritersBuilderList().stream()
        .filter(writer -> releases.contains(writer.getWithdrawnRelease()))
        .forEach(WithdrawnWriter.Builder::clearRemainingReleases);
    return builder
        .clearWithdrawnReleases()
        .addAllWithdrawnReleases(
            assignment.getWithdrawnReleasesList().stream()
                .filter(other -> !releases.contains(other))
                .toList());
  }

  void withdrawVersion(VersionKey key, boolean suspend) {
    if (isSuspended(key)) {
      return;
    }
    if (suspend) {
      suspendedVersions.add(key);
    }
    applyChange(
        suspend ? VersionChangeKind.VERSION_SUSPENDED : VersionChangeKind.VERSION_WITHDRAWN,
        key,
        getAssignment(key).toBuilder());
  }

  void resumeVersion(VersionKey key) {
    if (suspendedVersions.remove(key) || getAssignment(key).getRetiring()) {
      applyChange(
          VersionChangeKind.VERSION_RESUMED, key, getAssignment(key).toBuilder().clearRetiring());
    }
  }

  void markRetiring(VersionKey key) {
    applyChange(
        VersionChangeKind.VERSION_RETIRING, key, getAssignment(key).toBuilder().setRetiring(true));
  }

  void clearRetiring(VersionKey key) {
    assignments.put(key, getAssignment(key).toBuilder().clearRetiring().build());
  }

  void clearWithdrawal(VersionKey key) {
    setWithdrawn(editStreamType(key.streamType()), key.logicVersion(), false);
  }

  /** Marks the version as withdrawn if {@code earlier} does. */
  void copyWithdrawal(VersionKey key, Deployment earlier) {
    if (getStreamType(earlier, key.streamType())
        .getWithdrawnVersionsList()
        .contains(key.logicVersion())) {
      setWithdrawn(editStreamType(key.streamType()), key.logicVersion(), true);
    }
  }

  /** Restores the withdrawals of {@code target}, and keeps those that this plan repeats. */
  void restoreWithdrawals(Deployment target) {
    Set<VersionKey> keptVersions = new HashSet<>(suspendedVersions);
    changes.stream()
        .filter(change -> change.getKind() == VersionChangeKind.VERSION_WITHDRAWN)
        .forEach(
            change ->
                keptVersions.add(new VersionKey(change.getStreamType(), change.getLogicVersion())));
    for (VersionKey key : listVersions()) {
      if (!keptVersions.contains(key)) {
        clearWithdrawal(key);
      }
      copyWithdrawal(key, target);
    }
  }

  static void setWithdrawn(
      StreamTypeDeployment.Builder type, int logicVersion, boolean isWithdrawn) {
    if (type.getWithdrawnVersionsList().contains(logicVersion) != isWithdrawn) {
      Set<Integer> versions = new TreeSet<>(type.getWithdrawnVersionsList());
      if (!versions.remove(logicVersion)) {
        versions.add(logicVersion);
      }
      type.clearWithdrawnVersions().addAllWithdrawnVersions(versions);
    }
  }

  void removeVersion(VersionKey key) {
    applyChange(VersionChangeKind.VERSION_RETIRED, key, getAssignment(key).toBuilder());
    assignments.remove(key);
    clearWithdrawal(key);
  }

  void addNote(String note) {
    notes.add(note);
  }

  /** Ends the use of this editor. */
  Plan buildPlan(long parentGeneration) {
    assignments.forEach(
        (key, assignment) -> {
          if (isSuspended(key)) {
            editStreamType(key.streamType()).addSuspendedVersions(assignment);
          } else {
            editStreamType(key.streamType()).addVersions(assignment);
          }
        });
    types.values().forEach(header::addStreamTypes);
    if (!header.build().equals(current)) {
      header.setGeneration(current.getGeneration() + 1);
    }
    return new Plan(header.build(), parentGeneration, List.copyOf(changes), List.copyOf(notes));
  }

  /** Returns a type without versions if {@code deployment} lacks it. */
  static StreamTypeDeployment getStreamType(Deployment deployment, String streamType) {
    return requireNonNullElse(
        Deployments.findStreamType(deployment, streamType),
        StreamTypeDeployment.getDefaultInstance());
  }

  static LogicManifest getLogic(VersionKey key, ReleaseManifest release) {
    return SchemaCheck.getLogic(release, key.streamType(), key.logicVersion());
  }

  private VersionAssignment.Builder createAssignment(VersionKey key, ReleaseManifest release) {
    VersionAssignment replaced =
        assignments.getOrDefault(key, VersionAssignment.getDefaultInstance());
    return VersionAssignment.newBuilder()
        .setLogicVersion(key.logicVersion())
        .setSchemaVersion(getLogic(key, release).getSchemaVersion())
        .setEngineVersion(replaced.getEngineVersion())
        .setRelease(release.getRelease())
        .addAllWithdrawnReleases(replaced.getWithdrawnReleasesList())
        .addAllUnverifiedReleases(replaced.getUnverifiedReleasesList())
        .setStoresGeneration(replaced.getStoresGeneration())
        .addAllWithdrawnWriters(replaced.getWithdrawnWritersList())
        .addAllDeferredFinalizations(replaced.getDeferredFinalizationsList());
  }

  private void applyChange(
      VersionChangeKind kind, VersionKey key, VersionAssignment.Builder assignment) {
    Withdrawals.endChecks(assignment);
    assignments.put(key, assignment.build());
    changes.add(
        VersionChange.newBuilder()
            .setKind(kind)
            .setStreamType(key.streamType())
            .setLogicVersion(key.logicVersion())
            .setRelease(assignment.getRelease())
            .build());
  }
}
