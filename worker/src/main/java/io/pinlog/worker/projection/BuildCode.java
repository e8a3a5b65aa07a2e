package io.pinlog.worker.projection;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionBuildOrBuilder;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.Supplier;
import io.pinlog.engine.ProjectionDefinition;
import io.pinlog.engine.ProjectionStep;
import io.pinlog.engine.check.SchemaCheck;
import io.pinlog.worker.extension.RecordConverter;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.projection.BuildTargets.Role;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the projectors that apply records to the builds of one projection. Thread-safe; blocks. */
final class BuildCode {
  private final WorkerContext context;
  private final BuildTargets targets;
  private final Deployment deployment;
  private final String name;

  BuildCode(WorkerContext context, BuildTargets targets) {
    this.context = context;
    this.targets = targets;
    deployment = targets.deployment();
    name = targets.declared().getName();
  }

  /**
   * Gives a build of the declared version this generation's release. At feature level 3, the
   * runners of release 0.3.0 decide from the stored one whether a pending build starts again.
   */
  ProjectionBuild.Builder assignRelease(Role role, ProjectionBuild.Builder build) {
    return isDeclared(build)
            && build.getGeneration() <= deployment.getGeneration()
            && (role == Role.LIVE || targets.findDeployed().isPresent())
        ? build.setRelease(getDeclaredRelease()).setGeneration(deployment.getGeneration())
        : build;
  }

  /** Returns whether, at feature level 3, another release computed the rows before a change. */
  boolean isWithdrawn(ProjectionBuildOrBuilder build) {
    return targets.precedesLastChange(build) && !build.getRelease().equals(getDeclaredRelease());
  }

  /** Returns the release that creates the tables of {@code build}, and merges its rows. */
  ByteString getMainRelease(ProjectionBuildOrBuilder build) {
    return isDeclared(build) ? getDeclaredRelease() : applyPatches(build.getRelease());
  }

  ProjectionDefinition getDefinition(ProjectionBuildOrBuilder build) {
    return context.getRelease(getMainRelease(build)).findProjection(name).orElseThrow();
  }

  /** Converts each record, and selects the projector that applies it to {@code build}. */
  List<ProjectionStep> createSteps(ProjectionBuildOrBuilder build, List<StreamChange> changes) {
    if (changes.isEmpty()) {
      return List.of();
    }
    String streamType = build.getStreamType();
    // The stream type may belong to another application, or to none.
    Deployment suppliers = RecordConverter.findDeployment(context, streamType).orElse(deployment);
    List<Supplier> fallbackSuppliers = listFallbackSuppliers(build);
    RecordConverter converter =
        new RecordConverter(
            context,
            suppliers,
            streamType,
            Suppliers.listFallbackVersions(suppliers, streamType, fallbackSuppliers));
    ProjectionDefinition preferred = getDefinition(build);
    Map<ByteString, ProjectionDefinition> fallbacks =
        findFallbackProjectors(build, fallbackSuppliers);
    List<ProjectionStep> steps = new ArrayList<>(changes.size());
    for (StreamChange change : changes) {
      try {
        steps.add(converter.createProjectionStep(change, preferred, fallbacks));
      } catch (PinlogException e) {
        throw RecordConverter.addLocation(change, e);
      }
    }
    return steps;
  }

  private boolean isDeclared(ProjectionBuildOrBuilder build) {
    return BuildTargets.hasVersion(build, targets.declared()) && !isWithdrawn(build);
  }

  private ByteString getDeclaredRelease() {
    return Suppliers.getProjectorRelease(deployment, name);
  }

  /** A build of an earlier version keeps the fallbacks that it had. */
  private List<Supplier> listFallbackSuppliers(ProjectionBuildOrBuilder build) {
    if (isDeclared(build)) {
      return Suppliers.listFallbackProjectors(deployment, name);
    }
    ProjectorManifest own = getProjectorManifest(getMainRelease(build));
    return Suppliers.getProjectionChange(deployment, name).getEarlierFallbacksList().stream()
        .map(
            fallback ->
                fallback.toBuilder().setRelease(applyPatches(fallback.getRelease())).build())
        .filter(
            fallback -> Suppliers.canShareRows(own, getProjectorManifest(fallback.getRelease())))
        .toList();
  }

  private ProjectorManifest getProjectorManifest(ByteString release) {
    return SchemaCheck.findProjector(context.getRelease(release).getManifest(), name).orElseThrow();
  }

  private Map<ByteString, ProjectionDefinition> findFallbackProjectors(
      ProjectionBuildOrBuilder build, List<Supplier> suppliers) {
    ProjectionManifest expected = getDefinition(build).getManifest();
    Map<ByteString, ProjectionDefinition> fallbacks = new LinkedHashMap<>();
    // A suspended projector comes last. It never runs, but identifies the records that must wait.
    for (ByteString release :
        Iterables.concat(
            suppliers.stream().map(Supplier::getRelease).toList(),
            Suppliers.listProjectorReleases(deployment, build.getStreamType(), name),
            Suppliers.listSuspendedReleases(deployment, build.getStreamType()))) {
      context
          .getRelease(release)
          .findProjection(name)
          .filter(projector -> Deployments.haveSameRows(projector.getManifest(), expected))
          .ifPresent(projector -> fallbacks.put(release, projector));
    }
    fallbacks.remove(getMainRelease(build));
    return fallbacks;
  }

  private ByteString applyPatches(ByteString release) {
    return Suppliers.applyReplacements(deployment.getPatchedProjectorsList(), release);
  }
}
