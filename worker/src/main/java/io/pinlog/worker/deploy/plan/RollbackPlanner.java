package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.DeferredFinalization;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.ShadowMismatch;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.worker.deploy.plan.DeploymentEditor.VersionKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Plans a rollback, which restores an earlier generation's choices in a new generation. */
public final class RollbackPlanner {
  private RollbackPlanner() {}

  /**
   * Plans the rollback that an operator requested.
   *
   * @param generations every generation of the application, from 1
   */
  public static Plan planRollback(
      ApplicationState state,
      RollbackOptions options,
      List<GenerationRecord> generations,
      Function<ByteString, ReleaseManifest> manifests) {
    Deployment current = state.getDeployment();
    long targetGeneration = options.getToGeneration();
    if (targetGeneration == 0) {
      if (RolloutTransitions.isAbortable(state)) {
        String operation =
            state.getRollout().getRequest().hasRetirement() ? "retirement" : "deploy";
        return new Plan(
            current,
            state.getParentGeneration(),
            List.of(),
            List.of("The %s in progress is aborted before its handoff.".formatted(operation)));
      }
      targetGeneration = state.getParentGeneration();
      if (targetGeneration == 0) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Application %s has no earlier deploy to roll back to"
                .formatted(current.getApplication()));
      }
    } else if (targetGeneration < 0 || targetGeneration > current.getGeneration()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Application %s: expected a generation from 1 to %d, found %d"
              .formatted(current.getApplication(), current.getGeneration(), targetGeneration));
    }
    Set<ByteString> retainedReleases = Deployments.getRetainedReleases(state);
    PinlogException refusal =
        new PinlogException(
            ErrorCode.CONFLICT,
            "Generation %d of application %s needs a retired release. Deploy its JAR again, or choose another generation with --to."
                .formatted(targetGeneration, current.getApplication()));
    GenerationRecord target = getGeneration(generations, targetGeneration);
    List<GenerationRecord> undoneGenerations =
        generations
            .subList(Math.toIntExact(targetGeneration), Math.toIntExact(current.getGeneration()))
            .stream()
            // Undoing a later deploy must not bring back a takeover that a mismatch has reverted.
            .filter(
                generation ->
                    options.getToGeneration() != 0 || !generation.getRequest().hasShadowMismatch())
            .toList();
    DeploymentEditor editor = new DeploymentEditor(current);
    ReplacedReleases replaced = new ReplacedReleases(undoneGenerations);
    Set<VersionKey> laterVersions = listLaterVersions(state, targetGeneration, generations);
    requireDecision(state, options, laterVersions);
    boolean restoresUnfinalizedRelease = false;
    for (VersionKey key : editor.listVersions()) {
      VersionAssignment assignment = editor.getAssignment(key);
      boolean served = replaced.wasServed(key, editor);
      ByteString release =
          laterVersions.contains(key)
              ? assignment.getRelease()
              : replaced.getRelease(key, target.getDeployment(), assignment);
      boolean isRetired = !retainedReleases.contains(release);
      if (!served && isRetired) {
        // The target generation does not depend on the retired release.
        release = assignment.getShadowRelease();
      }
      // Otherwise a mismatch would hand the version to a release that the rollback withdraws.
      boolean endsShadow =
          !assignment.getShadowRelease().isEmpty()
              && state.getTakeoverGeneration() > targetGeneration;
      if (release.equals(assignment.getShadowRelease())) {
        editor.revertVersion(key, manifests);
      } else if (!retainedReleases.contains(release)) {
        throw refusal;
      } else if (!release.equals(assignment.getRelease()) || endsShadow) {
        List<DeferredFinalization> targetShadows =
            laterVersions.contains(key)
                ? Deployments.listPendingFinalizations(assignment)
                : replaced.listShadows(key, target.getDeployment(), assignment, generations);
        List<DeferredFinalization> shadows =
            RestoredShadows.selectShadows(assignment, release, targetShadows, retainedReleases);
        editor.restoreVersion(key, manifests.apply(release), shadows);
        restoresUnfinalizedRelease |= !shadows.isEmpty();
      }
      boolean wasSuspended = replaced.findTargetSuspension(target.getDeployment(), key) != null;
      // A release that `--park` withdrew serves again only after a deploy of it.
      ByteString restoredRelease = editor.getAssignment(key).getRelease();
      boolean restoresSuspendedRelease =
          wasSuspended && !restoredRelease.equals(assignment.getRelease());
      restoreAvailability(
          editor,
          key,
          target.getDeployment(),
          served,
          // A parked version whose release is retired must not continue on the undone takeover.
          options.getPark() || restoresSuspendedRelease || (wasSuspended && isRetired));
      if (!editor.isSuspended(key) && wasSuspended) {
        editor.addNote(
            "Generation %d had parked the streams of %s version %d. To park them again, run `pinlog rollback %s --to %1$d --park`."
                .formatted(
                    targetGeneration,
                    key.streamType(),
                    key.logicVersion(),
                    current.getApplication()));
      }
    }
    if (restoresUnfinalizedRelease) {
      editor.addNote(
          "The restored release was never finalized. Until `pinlog finalize %s`, a verified release decides the results of closed workflows."
              .formatted(current.getApplication()));
    }
    restoreRouting(editor, current, target);
    if (options.getToGeneration() == 0) {
      keepReversals(editor, generations, Math.toIntExact(targetGeneration));
      replaceCurrentRelease(
          editor,
          new RevertedReleases(generations).findUnrevertedDeployment(targetGeneration),
          generations.subList(0, Math.toIntExact(targetGeneration)));
    }
    Plan plan = editor.buildPlan(target.getParentGeneration());
    if (!retainedReleases.contains(plan.deployment().getCurrentRelease())
        || !plan.deployment().getStreamTypesList().stream()
            .allMatch(RollbackPlanner::servesStartVersions)) {
      throw refusal;
    }
    if (options.getToGeneration() == 0
        && plan.deployment().equals(current)
        && undoneGenerations.size() < current.getGeneration() - targetGeneration) {
      // A reversal has left nothing to undo, but only a commit moves on to the next target.
      return new Plan(
          current.toBuilder().setGeneration(current.getGeneration() + 1).build(),
          plan.parentGeneration(),
          plan.changes(),
          List.of(
              "A shadow mismatch has already reverted that deploy. Repeat the command to undo the one before."));
    }
    return plan;
  }

  /**
   * Plans the conversion to feature level 4. It also completes a reversal by release 0.2.0 or
   * 0.1.0, which could leave the takeover's JAR as the current release.
   */
  public static Plan planUpgrade(ApplicationState state, List<GenerationRecord> generations) {
    DeploymentEditor editor = new DeploymentEditor(state.getDeployment());
    if (!state.getDeployment().hasBindingTable()) {
      editor.setCheckStartTimes(state.getTakeoverTimeMs());
      new RevertedReleases(generations)
          .findIncompleteReversal()
          .filter(
              found -> Deployments.getRetainedReleases(state).contains(found.getCurrentRelease()))
          .ifPresent(unreverted -> replaceCurrentRelease(editor, unreverted, generations));
    }
    return editor.buildPlan(state.getParentGeneration());
  }

  /** Returns the versions that were added after {@code generation}. */
  static Set<VersionKey> listLaterVersions(
      ApplicationState state, long generation, List<GenerationRecord> generations) {
    DeploymentEditor editor = new DeploymentEditor(state.getDeployment());
    Deployment target = getGeneration(generations, generation).getDeployment();
    ReplacedReleases replaced =
        new ReplacedReleases(generations.subList(Math.toIntExact(generation), generations.size()));
    Set<VersionKey> versions = new TreeSet<>(VersionKey.ORDER);
    editor.listVersions().stream()
        .filter(
            key ->
                !replaced.wasServed(key, editor)
                    && replaced.findTargetSuspension(target, key) == null)
        .forEach(versions::add);
    return versions;
  }

  /** The target cannot say which release is right for a version that it lacks. */
  private static void requireDecision(
      ApplicationState state, RollbackOptions options, Set<VersionKey> laterVersions) {
    List<String> runningVersions =
        laterVersions.stream()
            .filter(
                key ->
                    Deployments.findAssignment(
                            state.getDeployment(), key.streamType(), key.logicVersion())
                        != null)
            .map(key -> key.streamType() + " version " + key.logicVersion())
            .toList();
    long generation = options.getToGeneration();
    if (options.getKeep() && options.getPark()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected either --keep or --park, found both");
    } else if (generation != 0
        && generation != state.getParentGeneration()
        && !runningVersions.isEmpty()
        && !options.getKeep()
        && !options.getPark()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Generation %d lacks %.500s. Pass --keep to let those streams continue on the code that they run now, or --park to park them."
              .formatted(generation, String.join(", ", runningVersions)));
    }
  }

  /** The target may start streams on a version only because of a takeover that was reverted. */
  private static void keepReversals(
      DeploymentEditor editor, List<GenerationRecord> generations, int targetGeneration) {
    for (int index = targetGeneration; index < generations.size(); index++) {
      if (generations.get(index).getRequest().hasShadowMismatch()) {
        Map<VersionKey, Deployment> withdrawals =
            findWithdrawals(
                listChangedVersions(generations.get(index)), generations.subList(0, index));
        withdrawals.values().removeIf(deployment -> deployment.getGeneration() >= targetGeneration);
        excludeFromRouting(editor, withdrawals.keySet(), generations.subList(0, targetGeneration));
        withdrawals.forEach(
            (key, previous) -> {
              if (editor.containsVersion(key)) {
                editor.copyWithdrawal(key, previous);
              }
            });
      }
    }
  }

  /** Returns the generation whose current release would stay or return after a reversal. */
  private static Deployment findDeploymentAfterReversal(
      ApplicationState state, List<GenerationRecord> generations) {
    return RevertedReleases.assumeReversal(state, generations)
        .findUnrevertedDeployment(state.getDeployment().getGeneration());
  }

  /**
   * Replaces the current release of the last of {@code generations} by that of {@code unreverted}.
   * As in a whole reversal, a version that the replaced release added gets no more new streams.
   */
  private static void replaceCurrentRelease(
      DeploymentEditor editor, Deployment unreverted, List<GenerationRecord> generations) {
    ByteString replacedRelease = generations.getLast().getDeployment().getCurrentRelease();
    if (replacedRelease.equals(unreverted.getCurrentRelease())) {
      return;
    }
    editor.setCurrentRelease(unreverted.getCurrentRelease(), unreverted.getProjectionsList());
    Set<VersionKey> addedVersions = new TreeSet<>(VersionKey.ORDER);
    for (VersionKey key : editor.listVersions()) {
      int earlierStart =
          DeploymentEditor.getStreamType(unreverted, key.streamType()).getStartVersion();
      if (editor.getAssignment(key).getRelease().equals(replacedRelease)
          && earlierStart != 0
          && key.logicVersion() > getLatestStartVersion(unreverted, key.streamType())) {
        addedVersions.add(key);
      }
    }
    excludeFromRouting(editor, addedVersions, generations);
  }

  /**
   * Selects the {@code versions} that were not the start version before their last change of
   * release in {@code generations}, each with the deployment before that change.
   */
  private static Map<VersionKey, Deployment> findWithdrawals(
      List<VersionKey> versions, List<GenerationRecord> generations) {
    Map<VersionKey, Deployment> withdrawals = new TreeMap<>(VersionKey.ORDER);
    Set<VersionKey> remaining = new HashSet<>(versions);
    for (int index = generations.size() - 1; index > 0 && !remaining.isEmpty(); index--) {
      Deployment previous = generations.get(index - 1).getDeployment();
      for (VersionKey key : listChangedVersions(generations.get(index))) {
        StreamTypeDeployment type = DeploymentEditor.getStreamType(previous, key.streamType());
        if (remaining.remove(key) && key.logicVersion() != type.getStartVersion()) {
          withdrawals.put(key, previous);
        }
      }
    }
    return withdrawals;
  }

  private static List<VersionKey> listChangedVersions(GenerationRecord generation) {
    return generation.getPreviousReleasesList().stream()
        .map(previous -> new VersionKey(previous.getStreamType(), previous.getLogicVersion()))
        .toList();
  }

  /** Moves new streams from {@code versions} to the last other start version that is served. */
  private static void excludeFromRouting(
      DeploymentEditor editor, Set<VersionKey> versions, List<GenerationRecord> generations) {
    for (VersionKey key : versions) {
      String name = key.streamType();
      StreamTypeDeployment.Builder type = editor.editStreamType(name);
      if (type.getRampVersion() == key.logicVersion()) {
        type.clearRampVersion().clearRampPercent();
      }
      if (type.getStartVersion() == key.logicVersion()) {
        type.setStartVersion(
            // The chain of parents omits every generation that a rollback has undone.
            LongStream.iterate(
                    generations.size(),
                    generation -> generation > 0,
                    generation -> getGeneration(generations, generation).getParentGeneration())
                .mapToObj(generation -> getGeneration(generations, generation))
                .map(generation -> DeploymentEditor.getStreamType(generation.getDeployment(), name))
                .map(earlier -> new VersionKey(name, earlier.getStartVersion()))
                .filter(start -> !versions.contains(start) && editor.containsVersion(start))
                .filter(
                    start ->
                        !editor.isSuspended(start) && !editor.getAssignment(start).getRetiring())
                .mapToInt(VersionKey::logicVersion)
                .findFirst()
                .orElse(0));
        editor.addNote(describeStartVersion(name, type.getStartVersion()));
      }
    }
  }

  private static boolean servesStartVersions(StreamTypeDeployment type) {
    return IntStream.of(type.getStartVersion(), type.getRampVersion())
        .allMatch(version -> version == 0 || Deployments.findAssignment(type, version) != null);
  }

  /** Returns whether {@code mismatch} concerns the takeover that is not finalized yet. */
  public static boolean isCurrentMismatch(ApplicationState state, ShadowMismatch mismatch) {
    return state.getTakeoverGeneration() != 0
        && mismatch.getGeneration() >= state.getTakeoverGeneration();
  }

  /** Plans the reversal of a takeover. Deploys that followed the takeover stay in effect. */
  public static Plan planReversal(
      ApplicationState state,
      ShadowMismatch mismatch,
      List<GenerationRecord> generations,
      Function<ByteString, ReleaseManifest> manifests) {
    Deployment current = state.getDeployment();
    DeploymentEditor editor = new DeploymentEditor(current);
    if (!isCurrentMismatch(state, mismatch)) {
      return editor.buildPlan(state.getParentGeneration());
    }
    Optional<Plan> withdrawal = planShadowWithdrawal(state, generations, manifests);
    if (withdrawal.isPresent()) {
      return withdrawal.get();
    }
    List<VersionKey> shadowedVersions =
        editor.listVersions().stream()
            .filter(key -> !editor.getAssignment(key).getShadowRelease().isEmpty())
            .toList();
    shadowedVersions.forEach(key -> editor.revertVersion(key, manifests));
    GenerationRecord target = findReversalTarget(state, generations).orElse(null);
    if (target == null) {
      // Later deploys stay, but a shadow gets back no more than it had before the takeover.
      Map<VersionKey, Deployment> withdrawals = findWithdrawals(shadowedVersions, generations);
      withdrawals.forEach(
          (key, previous) -> {
            editor.copyWithdrawal(key, previous);
            if (ReplacedReleases.findSuspendedAssignment(previous, key) != null) {
              editor.withdrawVersion(key, /* suspend= */ true);
            }
          });
      excludeFromRouting(editor, withdrawals.keySet(), generations);
      Deployment unreverted = findDeploymentAfterReversal(state, generations);
      if (Deployments.getRetainedReleases(state).contains(unreverted.getCurrentRelease())) {
        replaceCurrentRelease(editor, unreverted, generations);
      }
      return editor.buildPlan(state.getParentGeneration());
    }
    ReplacedReleases replaced =
        new ReplacedReleases(
            generations.subList(
                Math.toIntExact(state.getTakeoverGeneration() - 1),
                Math.toIntExact(current.getGeneration())));
    for (VersionKey key : editor.listVersions()) {
      // A takeover neither parks nor retires a version, so its reversal resumes none.
      if (!editor.isSuspended(key) && !editor.getAssignment(key).getRetiring()) {
        boolean suspended =
            ReplacedReleases.findSuspendedAssignment(target.getDeployment(), key) != null;
        restoreAvailability(
            editor, key, target.getDeployment(), replaced.wasServed(key, editor), suspended);
      }
    }
    restoreRouting(editor, current, target);
    return editor.buildPlan(target.getParentGeneration());
  }

  /**
   * Returns the generation that a reversal restores whole, unless a later deploy is in effect or
   * that generation needs a retired release.
   */
  static Optional<GenerationRecord> findReversalTarget(
      ApplicationState state, List<GenerationRecord> generations) {
    long takeoverGeneration = state.getTakeoverGeneration();
    // Only a deploy or a patch changes the parent generation, and its rollback restores that.
    if (takeoverGeneration == 0
        || state.getParentGeneration()
            != getGeneration(generations, takeoverGeneration).getParentGeneration()) {
      return Optional.empty();
    }
    GenerationRecord target = getGeneration(generations, takeoverGeneration - 1);
    return Deployments.getRetainedReleases(state).containsAll(listRoutedReleases(state, target))
        ? Optional.of(target)
        : Optional.empty();
  }

  /**
   * Returns the releases that the routing of {@code target} needs; an empty ID for an unserved
   * version.
   */
  static List<ByteString> listRoutedReleases(ApplicationState state, GenerationRecord target) {
    List<ByteString> releases =
        new ArrayList<>(List.of(target.getDeployment().getCurrentRelease()));
    for (StreamTypeDeployment type : target.getDeployment().getStreamTypesList()) {
      for (int version : List.of(type.getStartVersion(), type.getRampVersion())) {
        if (version != 0) {
          VersionAssignment assignment =
              Deployments.findAssignment(state.getDeployment(), type.getStreamType(), version);
          releases.add(
              assignment == null || assignment.getRetiring()
                  ? ByteString.EMPTY
                  : assignment.getRelease());
        }
      }
    }
    return releases;
  }

  /**
   * Ends the shadows, if any, that a rollback of Pinlog 0.1.0 has left. They are the releases that
   * the operator withdrew, so they can be neither restored nor verified against.
   */
  public static Optional<Plan> planShadowWithdrawal(
      ApplicationState state,
      List<GenerationRecord> generations,
      Function<ByteString, ReleaseManifest> manifests) {
    long takeoverGeneration = state.getTakeoverGeneration();
    if (takeoverGeneration == 0
        || !getGeneration(generations, takeoverGeneration).getRequest().hasRollback()) {
      return Optional.empty();
    }
    DeploymentEditor editor = new DeploymentEditor(state.getDeployment());
    for (VersionKey key : editor.listVersions()) {
      VersionAssignment assignment = editor.getAssignment(key);
      if (!assignment.getShadowRelease().isEmpty()) {
        editor.restoreVersion(key, manifests.apply(assignment.getRelease()), List.of());
      }
    }
    return Optional.of(editor.buildPlan(state.getParentGeneration()));
  }

  private static GenerationRecord getGeneration(
      List<GenerationRecord> generations, long generation) {
    return generations.get(Math.toIntExact(generation - 1));
  }

  /** Withdraws a version that {@code target} did not serve or start streams on, or resumes it. */
  private static void restoreAvailability(
      DeploymentEditor editor,
      VersionKey key,
      Deployment target,
      boolean servedInTarget,
      boolean park) {
    boolean isNewer = key.logicVersion() > getLatestStartVersion(target, key.streamType());
    if (!servedInTarget || (isNewer && (park || !editor.isSuspended(key)))) {
      editor.withdrawVersion(key, park);
    } else {
      editor.resumeVersion(key);
    }
  }

  private static void restoreRouting(
      DeploymentEditor editor, Deployment current, GenerationRecord targetRecord) {
    Deployment target = targetRecord.getDeployment();
    current.getStreamTypesList().forEach(type -> restoreStartVersions(editor, type, target));
    editor.setCurrentRelease(target.getCurrentRelease(), target.getProjectionsList());
    editor.restoreWithdrawals(target);
  }

  private static int getLatestStartVersion(Deployment deployment, String streamType) {
    StreamTypeDeployment type = DeploymentEditor.getStreamType(deployment, streamType);
    return Math.max(type.getStartVersion(), type.getRampVersion());
  }

  private static void restoreStartVersions(
      DeploymentEditor editor, StreamTypeDeployment current, Deployment target) {
    String name = current.getStreamType();
    StreamTypeDeployment restored = DeploymentEditor.getStreamType(target, name);
    editor
        .editStreamType(name)
        .setStartVersion(restored.getStartVersion())
        .setRampVersion(restored.getRampVersion())
        .setRampPercent(restored.getRampPercent());
    if (restored.getStartVersion() != current.getStartVersion()) {
      editor.addNote(describeStartVersion(name, restored.getStartVersion()));
    }
  }

  private static String describeStartVersion(String streamType, int startVersion) {
    return startVersion == 0
        ? "No new %s stream can start.".formatted(streamType)
        : "New %s streams start on version %d.".formatted(streamType, startVersion);
  }
}
