package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.DowncasterManifest;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.PatchOptions;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.UpcasterManifest;
import io.pinlog.worker.deploy.plan.DeploymentEditor.VersionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Plans a deploy or a finalization, for {@link PlanChecker}. A refusal is a {@link
 * PinlogException}.
 */
public final class DeployPlanner {
  private static final int FULL_RAMP_PERCENT = 100;

  private DeployPlanner() {}

  /**
   * Plans the deploy of the release in {@code options}.
   *
   * @param manifests returns the manifest, with fingerprints, of that release or any deployed one
   */
  public static Plan planDeploy(
      ApplicationState state,
      DeployOptions options,
      Function<ByteString, ReleaseManifest> manifests) {
    int rampPercent = options.hasRampPercent() ? options.getRampPercent() : FULL_RAMP_PERCENT;
    if (rampPercent < 0 || rampPercent > FULL_RAMP_PERCENT) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a ramp from 0 to 100 percent, found " + rampPercent);
    }
    ReleaseManifest release = manifests.apply(options.getRelease());
    String application = state.getDeployment().getApplication();
    if (!release.getApplication().equals(application)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a release of application %s, found %s"
              .formatted(application, release.getApplication()));
    }
    DeploymentEditor editor = new DeploymentEditor(state.getDeployment());
    assignVersions(editor, release, options, manifests);
    routeNewStreams(editor, release, rampPercent);
    return editor.buildPlan(state.getDeployment().getGeneration());
  }

  static boolean isRamp(DeployOptions options) {
    return options.hasRampPercent() && options.getRampPercent() < FULL_RAMP_PERCENT;
  }

  /** Plans the replacement of releases by copies that declare the same versions and schemas. */
  public static Plan planPatch(
      ApplicationState state,
      PatchOptions options,
      Function<ByteString, ReleaseManifest> manifests) {
    DeploymentEditor editor = new DeploymentEditor(state.getDeployment());
    Map<ByteString, ReleaseManifest> patchedReleases = new HashMap<>();
    for (PatchOptions.Replacement replacement : options.getReplacementsList()) {
      ByteString original = replacement.getOriginal();
      ReleaseManifest patched = manifests.apply(replacement.getPatched());
      if (!removeHashes(patched).equals(removeHashes(manifests.apply(original)))) {
        throw new PinlogException(
            ErrorCode.RELEASE_REFUSED,
            "The patch changes the workflows, schemas, effects or projections of release "
                + Hashes.formatHex(original));
      }
      if (!patched.getRelease().equals(original)) {
        patchedReleases.put(original, patched);
      }
      if (state.getDeployment().getCurrentRelease().equals(original)) {
        editor.setCurrentRelease(patched.getRelease(), patched.getProjectionsList());
      }
    }
    Map<VersionKey, ReleaseManifest> takeovers = new TreeMap<>(VersionKey.ORDER);
    for (VersionKey key : editor.listVersions()) {
      ReleaseManifest patched = patchedReleases.get(editor.getAssignment(key).getRelease());
      if (patched != null) {
        takeovers.put(key, patched);
      }
    }
    editor.takeOverVersions(takeovers, true);
    return editor.buildPlan(state.getDeployment().getGeneration());
  }

  private static ReleaseManifest removeHashes(ReleaseManifest manifest) {
    ReleaseManifest.Builder declarations =
        manifest.toBuilder().clearRelease().clearLibraryFingerprint();
    declarations
        .getLogicBuilderList()
        .forEach(logic -> logic.clearFingerprint().clearRefusalFingerprint().clearOutputs());
    for (LogicManifest.Builder logic : declarations.getLogicBuilderList()) {
      logic.getUpcastersBuilderList().forEach(UpcasterManifest.Builder::clearFingerprint);
      logic.getDowncastersBuilderList().forEach(DowncasterManifest.Builder::clearFingerprint);
    }
    declarations.getEffectsBuilderList().forEach(EffectManifest.Builder::clearFingerprint);
    declarations.getProjectorsBuilderList().forEach(ProjectorManifest.Builder::clearFingerprint);
    return declarations.build();
  }

  /** Returns the current deployment. */
  public static Plan planNoChange(ApplicationState state) {
    return new Plan(state.getDeployment(), state.getParentGeneration(), List.of(), List.of());
  }

  public static Plan planStopOfPreviousRelease(ApplicationState state, ByteString release) {
    DeploymentEditor editor = new DeploymentEditor(state.getDeployment());
    editor.clearPreviousReleases(release::equals);
    return editor.buildPlan(state.getParentGeneration());
  }

  public static Plan planFinalization(ApplicationState state) {
    DeploymentEditor editor = new DeploymentEditor(state.getDeployment());
    editor.finalizeVersions();
    return editor.buildPlan(state.getParentGeneration());
  }

  private static void assignVersions(
      DeploymentEditor editor,
      ReleaseManifest release,
      DeployOptions options,
      Function<ByteString, ReleaseManifest> manifests) {
    Map<VersionKey, ReleaseManifest> takeovers = new TreeMap<>(VersionKey.ORDER);
    List<VersionKey> keys = new ArrayList<>();
    for (LogicManifest logic : release.getLogicList()) {
      VersionKey key = new VersionKey(logic.getStreamType(), logic.getLogicVersion());
      keys.add(key);
      if (!editor.containsVersion(key)) {
        editor.addVersion(key, release);
        continue;
      }
      ReleaseManifest servingRelease = manifests.apply(editor.getAssignment(key).getRelease());
      LogicManifest serving = DeploymentEditor.getLogic(key, servingRelease);
      if (!serving.getFingerprint().equals(logic.getFingerprint())
          || !serving.getRefusalFingerprint().equals(logic.getRefusalFingerprint())) {
        takeovers.put(key, release);
      }
    }
    if (!takeovers.isEmpty() && !options.getTakeover()) {
      throw new PinlogException(
          ErrorCode.RELEASE_REFUSED,
          "The release changes the code of "
              + takeovers.keySet().stream()
                  .map(key -> key.streamType() + " version " + key.logicVersion())
                  .collect(Collectors.joining(", "))
              + ". Give new behavior a new logic version, or pass --takeover if the decisions are unchanged.");
    }
    editor.takeOverVersions(takeovers, !options.getSkipShadow());
    if (!takeovers.isEmpty()) {
      // A patch omits this, because the library that it replaces must see no further input.
      editor.keepShadowsAsPreviousReleases();
    }
    keys.forEach(editor::resumeVersion);
    keys.forEach(editor::clearWithdrawal);
  }

  private static boolean isRampable(StreamTypeDeployment.Builder type, int logicVersion) {
    return type.getStartVersion() != 0 && logicVersion > type.getStartVersion();
  }

  /** Returns the highest logic version of each stream type. */
  static Map<String, Integer> getLatestVersions(ReleaseManifest release) {
    Map<String, Integer> latestVersions = new TreeMap<>();
    release
        .getLogicList()
        .forEach(
            logic ->
                latestVersions.merge(logic.getStreamType(), logic.getLogicVersion(), Math::max));
    return latestVersions;
  }

  private static void routeNewStreams(
      DeploymentEditor editor, ReleaseManifest release, int rampPercent) {
    boolean outdated = false;
    boolean ramping = false;
    for (Map.Entry<String, Integer> entry : getLatestVersions(release).entrySet()) {
      StreamTypeDeployment.Builder type = editor.editStreamType(entry.getKey());
      int latestVersion = entry.getValue();
      if (latestVersion < type.getStartVersion()) {
        outdated = true;
        editor.addNote(
            "New %s streams stay on version %d, which is newer than this release. Only its additions are bound."
                .formatted(entry.getKey(), type.getStartVersion()));
      } else if (latestVersion > type.getStartVersion()) {
        if (rampPercent < FULL_RAMP_PERCENT && isRampable(type, latestVersion)) {
          ramping = true;
          type.setRampVersion(latestVersion).setRampPercent(rampPercent);
          editor.addNote(
              "%d%% of new %s streams start on version %d."
                  .formatted(rampPercent, entry.getKey(), latestVersion));
        } else {
          type.setStartVersion(latestVersion).clearRampVersion().clearRampPercent();
          editor.addNote(
              "New %s streams start on version %d.".formatted(entry.getKey(), latestVersion));
        }
      }
    }
    if (rampPercent < FULL_RAMP_PERCENT && !ramping) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "--ramp needs a logic version above the one on which new streams already start");
    }
    if (!outdated && !ramping) {
      editor.setCurrentRelease(release.getRelease(), release.getProjectionsList());
    }
  }
}
