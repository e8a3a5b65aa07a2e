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
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.engine.check.ConverterGraph;
import io.pinlog.engine.check.DeployedLogic;
import io.pinlog.engine.check.SchemaKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    Map<ByteString, List<ConverterCode>> baselines = loadBaselines();
    List<ByteString> rampedReleases =
        DeployPlanner.isRamp(request.getDeploy())
            ? listRampedReleases(request.getDeploy().getRelease(), next)
            : List.of();
    for (ByteString ramped : rampedReleases) {
      if (!listRampedReleases(ramped, deployment).contains(ramped)) {
        baselines.remove(ramped);
      }
      baselines.computeIfAbsent(
          ramped,
          release ->
              listCode(release).stream()
                  .flatMap(own -> findSupplier(own).flatMap(used -> findCode(used, own)).stream())
                  .toList());
    }
    List<PatchOptions.Replacement> patch = request.getPatch().getReplacementsList();
    for (PatchOptions.Replacement replacement : patch) {
      List<ConverterCode> original = baselines.get(replacement.getOriginal());
      if (original != null) {
        baselines.putIfAbsent(
            replacement.getPatched(),
            original.stream().map(baseline -> applyPatch(patch, baseline)).toList());
      }
    }
    return baselines.entrySet().stream()
        .map(
            entry ->
                RampBaseline.newBuilder()
                    .setRelease(entry.getKey())
                    .addAllConverters(entry.getValue())
                    .build())
        .toList();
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
    List<ConverterCode> baselines = loadBaselines().get(release);
    return baselines != null
        && listCode(release).stream()
            .filter(own -> own.getStreamType().equals(edge.streamType()))
            .filter(own -> new SchemaKey(own.getSource()).equals(edge.source()))
            .anyMatch(own -> hasHotfix(own, baselines));
  }

  /** Returns the releases that serve the ramping versions of {@code jar} in {@code generation}. */
  private List<ByteString> listRampedReleases(ByteString jar, Deployment generation) {
    Map<String, Integer> latestVersions = DeployPlanner.getLatestVersions(manifests.apply(jar));
    return DeployedLogic.listVersions(generation, manifests).stream()
        .filter(DeployedLogic::isRamping)
        .filter(
            version ->
                version.logic().getLogicVersion()
                    == latestVersions.getOrDefault(version.getStreamType(), 0))
        .map(version -> version.assignment().getRelease())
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

  private Map<ByteString, List<ConverterCode>> loadBaselines() {
    Map<ByteString, List<ConverterCode>> baselines = new LinkedHashMap<>();
    for (RampBaseline baseline : state.getRampBaselinesList()) {
      baselines.put(baseline.getRelease(), baseline.getConvertersList());
    }
    baselines.keySet().retainAll(Deployments.getRetainedReleases(state));
    return baselines;
  }

  private Optional<ByteString> findSupplier(ConverterCode converter) {
    EventSchema source = converter.getSource();
    return Suppliers.listConverterReleases(
            deployment, converter.getStreamType(), source.getType(), source.getSchemaVersion())
        .stream()
        .filter(release -> findCode(release, converter).isPresent())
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
