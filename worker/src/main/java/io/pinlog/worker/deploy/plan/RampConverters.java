package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.PatchOptions;
import io.pinlog.api.v1.RampBaseline;
import io.pinlog.api.v1.RampBaseline.ConverterCode;
import io.pinlog.api.v1.RampBaseline.Hotfix;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.check.ConverterGraph;
import io.pinlog.engine.check.DeployedLogic;
import io.pinlog.engine.check.SchemaKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Compares each converter of a ramping release with that of the current release, and with its
 * baseline: the code that was in use when the ramping release was deployed. Two versions of the
 * code do not show which has the fix. Baselines are stored, because their releases can be retired.
 */
final class RampConverters {
  private final ApplicationState state;
  private final Deployment deployment;
  private final Function<ByteString, ReleaseManifest> manifests;

  RampConverters(ApplicationState state, Function<ByteString, ReleaseManifest> manifests) {
    this.state = state;
    this.manifests = manifests;
    deployment = state.getDeployment();
  }

  /**
   * Returns the baselines of {@code next}. A release keeps its own while it ramps. A ramped version
   * may stay on another release than the JAR of {@code request}.
   */
  List<RampBaseline> planBaselines(RolloutRequest request, Deployment next) {
    Map<ByteString, RampBaseline> baselines = loadBaselines();
    Set<ByteString> newerReleases = new HashSet<>();
    for (DeployedLogic version : DeployedLogic.listVersions(next, manifests)) {
      if (version.isAboveStartVersion()) {
        newerReleases.add(version.assignment().getRelease());
        newerReleases.add(version.assignment().getShadowRelease());
      }
    }
    if (DeployPlanner.isRamp(request.getDeploy())) {
      for (DeployedLogic version : listRampedVersions(request.getDeploy().getRelease(), next)) {
        ByteString ramped = version.assignment().getRelease();
        if (!baselines.containsKey(ramped)
            || listRampedVersions(ramped, deployment).stream()
                .noneMatch(running -> running.assignment().getRelease().equals(ramped))) {
          baselines.put(ramped, createBaseline(version, baselines));
        }
      }
    }
    List<PatchOptions.Replacement> patch = request.getPatch().getReplacementsList();
    for (PatchOptions.Replacement replacement : patch) {
      RampBaseline original = baselines.get(replacement.getOriginal());
      if (original != null) {
        baselines.putIfAbsent(replacement.getPatched(), applyPatch(patch, original));
      }
    }
    for (Map.Entry<ByteString, RampBaseline> entry : baselines.entrySet()) {
      if (!newerReleases.contains(entry.getKey())) {
        entry.setValue(entry.getValue().toBuilder().clearHotfixes().build());
      } else if ((request.hasDeploy() || request.hasPatch())
          && patch.stream().noneMatch(copy -> copy.getPatched().equals(entry.getKey()))) {
        entry.setValue(addHotfixes(entry.getValue(), next));
      }
    }
    return List.copyOf(baselines.values());
  }

  /** A converter that is unchanged since an earlier ramp of its version lacks the same hotfixes. */
  private RampBaseline createBaseline(
      DeployedLogic version, Map<ByteString, RampBaseline> baselines) {
    ByteString release = version.assignment().getRelease();
    VersionAssignment replaced =
        Deployments.findReplayAssignment(
            deployment, version.getStreamType(), version.logic().getLogicVersion());
    RampBaseline.Builder result = RampBaseline.newBuilder().setRelease(release);
    for (ByteString earlier :
        List.of(release, replaced == null ? release : replaced.getRelease())) {
      baselines.getOrDefault(earlier, RampBaseline.getDefaultInstance()).getHotfixesList().stream()
          .filter(hotfix -> !containsHotfix(result.getHotfixesList(), hotfix.getCode()))
          .filter(hotfix -> stillLacksHotfix(release, earlier, hotfix))
          .forEach(result::addHotfixes);
    }
    for (ConverterCode own : listCode(release)) {
      findCodeInUse(own)
          .flatMap(used -> findCodeBeforeHotfixes(used, result.getHotfixesList()))
          .ifPresent(result::addConverters);
    }
    return result.build();
  }

  /**
   * Another library does not add a hotfix that is in the converter's classes. If the ramp has
   * changed those too, its change is deployed last and counts.
   */
  private boolean stillLacksHotfix(ByteString release, ByteString earlier, Hotfix change) {
    ConverterCode hotfix = change.getCode();
    ConverterCode own = findCode(release, hotfix).orElse(null);
    ConverterCode earlierCode = findCode(earlier, hotfix).orElse(null);
    return own != null
        && earlierCode != null
        && (!change.hasBaseline()
            || own.getFingerprint().equals(change.getBaseline().getFingerprint()))
        && own.getFingerprint().equals(earlierCode.getFingerprint())
        && (own.equals(earlierCode) || !own.getFingerprint().equals(hotfix.getFingerprint()));
  }

  /** Records the converters whose code the current release of {@code next} changes. */
  private RampBaseline addHotfixes(RampBaseline baseline, Deployment next) {
    RampBaseline.Builder result = baseline.toBuilder();
    for (ConverterCode own : listCode(baseline.getRelease())) {
      ConverterCode code = findCode(next.getCurrentRelease(), own).orElse(null);
      Optional<ConverterCode> used = findCodeInUse(own);
      if (code != null
          && !used.equals(Optional.of(code))
          && !baseline.getConvertersList().contains(code)
          && !containsHotfix(result.getHotfixesList(), code)) {
        Hotfix.Builder hotfix = Hotfix.newBuilder().setCode(code);
        used.flatMap(other -> findCodeBeforeHotfixes(other, baseline.getHotfixesList()))
            .ifPresent(hotfix::setBaseline);
        result.addHotfixes(hotfix);
      }
    }
    return result.build();
  }

  private static boolean containsHotfix(List<Hotfix> hotfixes, ConverterCode code) {
    return hotfixes.stream().anyMatch(hotfix -> hotfix.getCode().equals(code));
  }

  private static Optional<ConverterCode> findCodeBeforeHotfixes(
      ConverterCode code, List<Hotfix> hotfixes) {
    for (Hotfix hotfix : hotfixes) {
      if (hotfix.getCode().equals(code)) {
        return hotfix.hasBaseline() ? Optional.of(hotfix.getBaseline()) : Optional.empty();
      }
    }
    return Optional.of(code);
  }

  /**
   * Returns whether the current release precedes {@code ramp} for the source of its {@code edge},
   * once a deploy passes the ramp.
   */
  boolean isSuperseded(DeployedLogic ramp, ConverterGraph.Edge edge) {
    if (!Suppliers.rampsAboveZero(
        deployment, ramp.getStreamType(), ramp.logic().getLogicVersion())) {
      return true;
    }
    ByteString release = ramp.assignment().getRelease();
    RampBaseline baseline = loadBaselines().get(release);
    return baseline != null
        && listCode(release).stream()
            .filter(own -> own.getStreamType().equals(edge.streamType()))
            .filter(own -> new SchemaKey(own.getSource()).equals(edge.source()))
            .anyMatch(own -> hasHotfix(own, baseline.getConvertersList()));
  }

  /** Returns the ramping versions of {@code jar} in {@code generation}. */
  private List<DeployedLogic> listRampedVersions(ByteString jar, Deployment generation) {
    Map<String, Integer> latestVersions = DeployPlanner.getLatestVersions(manifests.apply(jar));
    return DeployedLogic.listVersions(generation, manifests).stream()
        .filter(DeployedLogic::isRamping)
        .filter(
            version ->
                version.logic().getLogicVersion()
                    == latestVersions.getOrDefault(version.getStreamType(), 0))
        .toList();
  }

  private boolean hasHotfix(ConverterCode ramped, List<ConverterCode> baselines) {
    ConverterCode current = findCode(deployment.getCurrentRelease(), ramped).orElse(null);
    ConverterCode baseline = findCode(baselines, ramped).orElse(null);
    if (current == null || current.equals(baseline)) {
      return false;
    }
    // The converter may not use a changed library, so that alone must not undo the ramp's change.
    return baseline == null
        || !current.getFingerprint().equals(baseline.getFingerprint())
        || ramped.equals(baseline);
  }

  private RampBaseline applyPatch(List<PatchOptions.Replacement> patch, RampBaseline original) {
    RampBaseline.Builder result =
        original.toBuilder()
            .setRelease(Suppliers.applyReplacements(patch, original.getRelease()))
            .clearConverters();
    original.getConvertersList().forEach(code -> result.addConverters(applyPatch(patch, code)));
    for (Hotfix.Builder hotfix : result.getHotfixesBuilderList()) {
      hotfix.setCode(applyPatch(patch, hotfix.getCode()));
      if (hotfix.hasBaseline()) {
        hotfix.setBaseline(applyPatch(patch, hotfix.getBaseline()));
      }
    }
    return result.build();
  }

  /** A patch that also replaces the ramping release is no hotfix that the ramp lacks. */
  private ConverterCode applyPatch(List<PatchOptions.Replacement> patch, ConverterCode baseline) {
    ByteString release = deployment.getCurrentRelease();
    ConverterCode original = findCode(release, baseline).orElse(baseline);
    ConverterCode patched =
        findCode(Suppliers.applyReplacements(patch, release), baseline).orElse(baseline);
    ConverterCode.Builder result = baseline.toBuilder();
    if (original.getFingerprint().equals(baseline.getFingerprint())) {
      result.setFingerprint(patched.getFingerprint());
    }
    if (original.getLibraryFingerprint().equals(baseline.getLibraryFingerprint())) {
      result.setLibraryFingerprint(patched.getLibraryFingerprint());
    }
    return result.build();
  }

  private Map<ByteString, RampBaseline> loadBaselines() {
    Map<ByteString, RampBaseline> baselines = new LinkedHashMap<>();
    for (RampBaseline baseline : state.getRampBaselinesList()) {
      baselines.put(baseline.getRelease(), baseline);
    }
    baselines.keySet().retainAll(Deployments.getRetainedReleases(state));
    return baselines;
  }

  private Optional<ConverterCode> findCodeInUse(ConverterCode converter) {
    EventSchema source = converter.getSource();
    return Suppliers.listConverterReleases(
            deployment, converter.getStreamType(), source.getType(), source.getSchemaVersion())
        .stream()
        .flatMap(release -> findCode(release, converter).stream())
        .findFirst();
  }

  private Optional<ConverterCode> findCode(ByteString release, ConverterCode converter) {
    return findCode(listCode(release), converter);
  }

  /** Finds the first candidate with the source and direction of {@code converter}. */
  private static Optional<ConverterCode> findCode(
      List<ConverterCode> candidates, ConverterCode converter) {
    return candidates.stream()
        .filter(other -> other.getStreamType().equals(converter.getStreamType()))
        .filter(other -> other.getSource().equals(converter.getSource()))
        .filter(other -> other.getIsUpcaster() == converter.getIsUpcaster())
        .findFirst();
  }

  private List<ConverterCode> listCode(ByteString release) {
    ReleaseManifest manifest = manifests.apply(release);
    List<ConverterCode> converters = new ArrayList<>();
    for (LogicManifest logic : manifest.getLogicList()) {
      ConverterCode.Builder code =
          ConverterCode.newBuilder()
              .setStreamType(logic.getStreamType())
              .setLibraryFingerprint(manifest.getLibraryFingerprint());
      logic
          .getDowncastersList()
          .forEach(
              own ->
                  converters.add(
                      code.setSource(own.getSource())
                          .setFingerprint(own.getFingerprint())
                          .build()));
      code.setIsUpcaster(true);
      logic
          .getUpcastersList()
          .forEach(
              own ->
                  converters.add(
                      code.setSource(own.getSource())
                          .setFingerprint(own.getFingerprint())
                          .build()));
    }
    return converters;
  }
}
