package io.pinlog.api;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.PatchOptions;
import io.pinlog.api.v1.ProjectionChange;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.Supplier;
import io.pinlog.api.v1.SupplierKind;
import io.pinlog.api.v1.VersionAssignment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the releases that supply a generation's converters, effect handlers and projectors. Each
 * list is in order of preference and may name releases that lack the code: callers use the first
 * release that has it.
 */
public final class Suppliers {
  private Suppliers() {}

  /** Returns the releases whose upcasters and downcasters may convert from one event schema. */
  public static List<ByteString> listConverterReleases(
      Deployment deployment, String streamType, String eventName, int schemaVersion) {
    Set<ByteString> releases = new LinkedHashSet<>();
    releases.add(deployment.getCurrentRelease());
    addSuppliers(
        deployment,
        supplier ->
            supplier.getKind() == SupplierKind.SUPPLIER_CONVERTER
                && supplier.getSchemaVersion() == schemaVersion
                && supplier.getName().equals(eventName)
                && supplier.getStreamType().equals(streamType),
        releases);
    addImplicitSuppliers(deployment, streamType, /* includesStartVersion= */ true, releases);
    return listNonEmpty(releases);
  }

  /** Returns the releases that may run an effect for the streams of {@code assignment}. */
  public static List<ByteString> listHandlerReleases(
      Deployment deployment, String streamType, VersionAssignment assignment, String effectName) {
    Set<ByteString> releases = new LinkedHashSet<>();
    int logicVersion = assignment.getLogicVersion();
    Predicate<Supplier> hasName = matchName(SupplierKind.SUPPLIER_HANDLER, effectName);
    Predicate<Supplier> isOwn = supplier -> isLimitedToVersion(supplier, streamType, logicVersion);
    if (prefersOwnHandler(deployment, streamType, logicVersion, effectName)) {
      releases.add(assignment.getRelease());
    }
    releases.add(deployment.getCurrentRelease());
    addSuppliers(
        deployment, hasName.and(isOwn.or(supplier -> !isLimitedToVersion(supplier))), releases);
    releases.add(assignment.getRelease());
    releases.add(assignment.getShadowRelease());
    return listNonEmpty(releases);
  }

  /** Returns whether the version's own release precedes the current release for one effect. */
  public static boolean prefersOwnHandler(
      Deployment deployment, String streamType, int logicVersion, String effectName) {
    Predicate<Supplier> isOwn =
        supplier ->
            isLimitedToVersion(supplier, streamType, logicVersion)
                && supplier.getName().equals(effectName);
    if (deployment.hasPreferredHandlers()) {
      return deployment.getPreferredHandlers().getHandlersList().stream().anyMatch(isOwn);
    }
    StreamTypeDeployment type = Deployments.findStreamType(deployment, streamType);
    return rampsAboveZero(deployment, streamType, logicVersion)
        || (type != null
            && logicVersion > type.getStartVersion()
            && deployment.getSuppliersList().stream().anyMatch(isOwn));
  }

  public static boolean rampsAboveZero(Deployment deployment, String streamType, int logicVersion) {
    StreamTypeDeployment type = Deployments.findStreamType(deployment, streamType);
    return type != null && type.getRampPercent() > 0 && type.getRampVersion() == logicVersion;
  }

  /** Returns the kind of {@code supplier}, which is {@code SUPPLIER_HANDLER} for every handler. */
  public static SupplierKind getCodeKind(Supplier supplier) {
    return isLimitedToVersion(supplier) ? SupplierKind.SUPPLIER_HANDLER : supplier.getKind();
  }

  /** Returns whether {@code supplier} is a handler that serves only one logic version. */
  public static boolean isLimitedToVersion(Supplier supplier) {
    return supplier.getKind() == SupplierKind.SUPPLIER_VERSION_HANDLER;
  }

  /** Returns whether {@code supplier} is a handler that serves only the given logic version. */
  public static boolean isLimitedToVersion(Supplier supplier, String streamType, int logicVersion) {
    return isLimitedToVersion(supplier)
        && supplier.getSchemaVersion() == logicVersion
        && supplier.getStreamType().equals(streamType);
  }

  /** Returns the release that implements an entry of {@code deployment.projections}. */
  public static ByteString getProjectorRelease(Deployment deployment, String projectionName) {
    return deployment.getSuppliersList().stream()
        .filter(matchName(SupplierKind.SUPPLIER_PROJECTOR, projectionName))
        .map(Supplier::getRelease)
        .findFirst()
        .orElse(deployment.getCurrentRelease());
  }

  /**
   * Returns {@link #getProjectorRelease}, then the releases for records that it cannot read. Only a
   * projector with the same manifest may apply them.
   */
  public static List<ByteString> listProjectorReleases(
      Deployment deployment, String streamType, String projectionName) {
    Set<ByteString> releases = new LinkedHashSet<>();
    releases.add(getProjectorRelease(deployment, projectionName));
    addSuppliers(
        deployment, matchName(SupplierKind.SUPPLIER_FALLBACK_PROJECTOR, projectionName), releases);
    // The start version's release may be older than the current one, which replaced its projector.
    addImplicitSuppliers(deployment, streamType, /* includesStartVersion= */ false, releases);
    return listNonEmpty(releases);
  }

  public static List<Supplier> listFallbackProjectors(
      Deployment deployment, String projectionName) {
    return deployment.getSuppliersList().stream()
        .filter(matchName(SupplierKind.SUPPLIER_FALLBACK_PROJECTOR, projectionName))
        .toList();
  }

  /**
   * Returns the logic versions whose emitted events select one of {@code fallbacks}, in addition to
   * those above the start version.
   */
  public static Set<Integer> listFallbackVersions(
      Deployment deployment, String streamType, List<Supplier> fallbacks) {
    StreamTypeDeployment type = Deployments.findStreamType(deployment, streamType);
    Set<Integer> versions = new LinkedHashSet<>();
    for (Supplier fallback : fallbacks) {
      versions.addAll(fallback.getLogicVersionsList());
      if (type != null) {
        type.getVersionsList().stream()
            .filter(assignment -> assignment.getRelease().equals(fallback.getRelease()))
            .forEach(assignment -> versions.add(assignment.getLogicVersion()));
      }
    }
    return versions;
  }

  /** Returns the replacement of {@code release}, or {@code release} if it has none. */
  public static ByteString applyReplacements(
      List<PatchOptions.Replacement> replacements, ByteString release) {
    return replacements.stream()
        .filter(replacement -> replacement.getOriginal().equals(release))
        .map(PatchOptions.Replacement::getPatched)
        .findFirst()
        .orElse(release);
  }

  /** Returns the releases whose projectors {@code rollback --park} has suspended. */
  public static List<ByteString> listSuspendedReleases(Deployment deployment, String streamType) {
    StreamTypeDeployment type = Deployments.findStreamType(deployment, streamType);
    if (type == null) {
      return List.of();
    }
    Set<ByteString> releases = new LinkedHashSet<>();
    type.getSuspendedVersionsList().stream()
        .filter(assignment -> assignment.getLogicVersion() > type.getStartVersion())
        .forEach(assignment -> releases.add(assignment.getRelease()));
    deployment.getSuspendedProjectorsList().stream()
        .filter(supplier -> supplier.getStreamType().equals(streamType))
        .forEach(supplier -> releases.add(supplier.getRelease()));
    return List.copyOf(releases);
  }

  public static boolean canShareRows(ProjectorManifest left, ProjectorManifest right) {
    return Deployments.haveSameRows(left.getProjection(), right.getProjection())
        && left.getRowShape().equals(right.getRowShape());
  }

  /** Returns the releases that run live builds of another version than the declared one. */
  public static List<ByteString> listEarlierProjectors(Deployment deployment) {
    return deployment.getProjectionBuildsList().stream()
        .filter(
            builds ->
                builds.hasPending()
                    && !ProjectionBuilds.haveSameVersion(
                        builds.getLive().getManifest(), builds.getPending().getManifest()))
        .flatMap(
            builds ->
                Stream.concat(
                    Stream.of(builds.getLive().getRelease()),
                    getProjectionChange(deployment, builds.getName())
                        .getEarlierFallbacksList()
                        .stream()
                        .map(Supplier::getRelease)))
        .map(release -> applyReplacements(deployment.getPatchedProjectorsList(), release))
        .toList();
  }

  /**
   * Returns one change for each deployed projection. A coordinator of release 0.2.0 records no new
   * change, and copies those of removed projections.
   */
  public static List<ProjectionChange> listProjectionChanges(Deployment deployment) {
    return deployment.getProjectionsList().stream()
        .map(
            projection ->
                getProjectionChange(deployment, projection.getName()).toBuilder()
                    .setName(projection.getName())
                    .build())
        .toList();
  }

  /** Returns the last change of a projection, which has generation 0 if none is recorded. */
  public static ProjectionChange getProjectionChange(Deployment deployment, String projectionName) {
    return deployment.getProjectionChangesList().stream()
        .filter(change -> change.getName().equals(projectionName))
        .findAny()
        .orElse(ProjectionChange.getDefaultInstance());
  }

  /** Returns the generation since which deletions have treated the live rows as they do now. */
  public static long getRetentionGeneration(Deployment deployment, String projectionName) {
    ProjectionChange change = getProjectionChange(deployment, projectionName);
    return change.hasRetentionGeneration()
        ? change.getRetentionGeneration()
        : change.getGeneration();
  }

  private static Predicate<Supplier> matchName(SupplierKind kind, String name) {
    return supplier -> getCodeKind(supplier) == kind && supplier.getName().equals(name);
  }

  private static void addSuppliers(
      Deployment deployment, Predicate<Supplier> filter, Set<ByteString> releases) {
    for (Supplier supplier : deployment.getSuppliersList()) {
      if (filter.test(supplier)) {
        releases.add(supplier.getRelease());
      }
    }
  }

  /**
   * A generation of feature level 1 names no suppliers. The releases of its ramping and withdrawn
   * versions have the schemas that its current release lacks.
   */
  private static void addImplicitSuppliers(
      Deployment deployment,
      String streamType,
      boolean includesStartVersion,
      Set<ByteString> releases) {
    StreamTypeDeployment type = Deployments.findStreamType(deployment, streamType);
    if (type == null || deployment.getSuppliersCount() > 0) {
      return;
    }
    List<VersionAssignment> assignments = type.getVersionsList();
    for (int index = assignments.size() - 1; index >= 0; index--) {
      if (assignments.get(index).getLogicVersion()
          >= type.getStartVersion() + (includesStartVersion ? 0 : 1)) {
        releases.add(assignments.get(index).getRelease());
      }
    }
  }

  private static List<ByteString> listNonEmpty(Set<ByteString> releases) {
    releases.remove(ByteString.EMPTY);
    return List.copyOf(releases);
  }
}
