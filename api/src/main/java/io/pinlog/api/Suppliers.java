package io.pinlog.api;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.Supplier;
import io.pinlog.api.v1.SupplierKind;
import io.pinlog.api.v1.VersionAssignment;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the converters, effect handlers and projectors of a generation below feature level 4. Each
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
  private static boolean prefersOwnHandler(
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

  private static boolean rampsAboveZero(
      Deployment deployment, String streamType, int logicVersion) {
    StreamTypeDeployment type = Deployments.findStreamType(deployment, streamType);
    return type != null && type.getRampPercent() > 0 && type.getRampVersion() == logicVersion;
  }

  private static boolean isLimitedToVersion(Supplier supplier) {
    return supplier.getKind() == SupplierKind.SUPPLIER_VERSION_HANDLER;
  }

  private static boolean isLimitedToVersion(
      Supplier supplier, String streamType, int logicVersion) {
    return isLimitedToVersion(supplier)
        && supplier.getSchemaVersion() == logicVersion
        && supplier.getStreamType().equals(streamType);
  }

  /** Returns the release that implements an entry of {@code deployment.projections}. */
  private static ByteString getProjectorRelease(Deployment deployment, String projectionName) {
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

  /**
   * Returns the release of rows whose projection version is no longer declared, then the releases
   * for the events that it lacks, each as patched. Some may have another projection version.
   */
  public static List<ByteString> listEarlierProjectors(
      Deployment deployment, String projectionName, ByteString release) {
    Map<ByteString, ByteString> copies = new HashMap<>();
    deployment
        .getPatchedProjectorsList()
        .forEach(pair -> copies.putIfAbsent(pair.getOriginal(), pair.getPatched()));
    return Stream.concat(
            Stream.of(release),
            ProjectionBuilds.getThirdLevelChange(deployment, projectionName)
                .getEarlierFallbacksList()
                .stream()
                .map(Supplier::getRelease))
        .map(original -> copies.getOrDefault(original, original))
        .toList();
  }

  private static Predicate<Supplier> matchName(SupplierKind kind, String name) {
    return supplier ->
        (isLimitedToVersion(supplier) ? SupplierKind.SUPPLIER_HANDLER : supplier.getKind()) == kind
            && supplier.getName().equals(name);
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
