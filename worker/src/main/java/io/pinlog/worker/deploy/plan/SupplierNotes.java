package io.pinlog.worker.deploy.plan;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.Supplier;
import io.pinlog.api.v1.SupplierKind;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.check.ConverterGraph;
import io.pinlog.engine.check.SchemaCheck;
import io.pinlog.engine.check.SchemaKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Describes for the operator how a plan changes effect handlers, projections and converters. */
final class SupplierNotes {
  private final Deployment previous;
  private final Deployment next;
  private final Function<ByteString, ReleaseManifest> manifests;
  private final List<String> notes = new ArrayList<>();

  private SupplierNotes(
      Deployment previous, Deployment next, Function<ByteString, ReleaseManifest> manifests) {
    this.previous = previous;
    this.next = next;
    this.manifests = manifests;
  }

  static List<String> describeChanges(
      Deployment previous, Deployment next, Function<ByteString, ReleaseManifest> manifests) {
    SupplierNotes changes = new SupplierNotes(previous, next, manifests);
    changes.describeHandlers();
    changes.describeProjections();
    Set<Supplier> previousSuppliers = new HashSet<>(previous.getSuppliersList());
    for (Supplier supplier : next.getSuppliersList()) {
      if (!previousSuppliers.contains(supplier) && !Suppliers.isLimitedToVersion(supplier)) {
        changes.notes.add(
            "Release %s supplies %s, which the current release cannot."
                .formatted(formatRelease(supplier.getRelease()), describeSupplier(supplier)));
        changes.warnOfListUpcaster(supplier);
      } else if (!previousSuppliers.contains(supplier)) {
        changes.notes.add(
            "Release %s supplies %s to %s version %d."
                .formatted(
                    formatRelease(supplier.getRelease()),
                    describeSupplier(supplier),
                    supplier.getStreamType(),
                    supplier.getSchemaVersion()));
      }
    }
    return changes.notes;
  }

  /** Describes the handlers that change for a version that keeps its release. */
  static List<String> describePreferences(
      Deployment previous,
      Deployment next,
      Set<Supplier> previousHandlers,
      Set<Supplier> nextHandlers) {
    List<String> notes = new ArrayList<>();
    for (Supplier handler : Sets.symmetricDifference(previousHandlers, nextHandlers)) {
      VersionAssignment assignment =
          Deployments.findAssignment(previous, handler.getStreamType(), handler.getSchemaVersion());
      if (assignment != null
          && assignment.getRelease().equals(handler.getRelease())
          && !handler.getRelease().equals(next.getCurrentRelease())) {
        notes.add(
            "%s version %d %s %s in its own release %s to the current release's."
                .formatted(
                    handler.getStreamType(),
                    handler.getSchemaVersion(),
                    nextHandlers.contains(handler) ? "now prefers" : "no longer prefers",
                    describeSupplier(handler),
                    formatRelease(handler.getRelease())));
      }
    }
    return notes;
  }

  /** A record has one delivered payload, because replay must not depend on a supplier. */
  private void warnOfListUpcaster(Supplier supplier) {
    SchemaKey source = new SchemaKey(supplier.getName(), supplier.getSchemaVersion());
    if (supplier.getKind() == SupplierKind.SUPPLIER_CONVERTER
        && ConverterGraph.listEdges(manifests.apply(supplier.getRelease())).stream()
            .anyMatch(
                edge ->
                    edge.returnsList()
                        && edge.source().equals(source)
                        && edge.streamType().equals(supplier.getStreamType()))) {
      notes.add(
          "Warning: %s returns a list. A logic version without it refuses a signal that does not give exactly one event. Keep that upcaster in each version."
              .formatted(describeSupplier(supplier)));
    }
  }

  static String describeSupplier(Supplier supplier) {
    return switch (supplier.getKind()) {
      case SUPPLIER_CONVERTER ->
          "the converter from %s of %s"
              .formatted(
                  new SchemaKey(supplier.getName(), supplier.getSchemaVersion()),
                  supplier.getStreamType());
      case SUPPLIER_HANDLER, SUPPLIER_VERSION_HANDLER ->
          "the handler of effect " + supplier.getName();
      case SUPPLIER_PROJECTOR -> "projection " + supplier.getName();
      case SUPPLIER_FALLBACK_PROJECTOR ->
          "projection " + supplier.getName() + " for its newer events";
      case UNRECOGNIZED -> supplier.getName();
    };
  }

  static String formatRelease(ByteString release) {
    return "%.12s".formatted(Hashes.formatHex(release));
  }

  private void describeHandlers() {
    Map<String, ByteString> previousReleases = listHandlerReleases(previous);
    listHandlerReleases(next)
        .forEach(
            (name, release) -> {
              ByteString previousRelease = previousReleases.remove(name);
              if (previousRelease == null) {
                notes.add("Effect handler %s: added.".formatted(name));
              } else {
                int noteCount = notes.size();
                describeCode(
                    "Effect handler " + name,
                    previousRelease,
                    release,
                    manifest ->
                        SchemaCheck.findEffect(manifest, name).map(EffectManifest::getFingerprint));
                if (notes.size() > noteCount) {
                  describeRampedHandlers(name, release);
                }
              }
            });
    previousReleases
        .keySet()
        .forEach(
            name ->
                notes.add("Effect handler %s: removed from the current release.".formatted(name)));
  }

  /** Names the ramping versions that do not get the changed handler of {@code release}. */
  private void describeRampedHandlers(String name, ByteString release) {
    for (StreamTypeDeployment type : next.getStreamTypesList()) {
      int version = type.getRampVersion();
      VersionAssignment ramped = Deployments.findAssignment(next, type.getStreamType(), version);
      if (ramped != null
          && !ramped.getRelease().equals(release)
          && Suppliers.prefersOwnHandler(next, type.getStreamType(), version, name)
          && SchemaCheck.findEffect(manifests.apply(ramped.getRelease()), name).isPresent()) {
        notes.add(
            "%s version %d keeps the handler of effect %s in its own release %s. Merge the change into that JAR."
                .formatted(
                    type.getStreamType(), version, name, formatRelease(ramped.getRelease())));
      }
    }
  }

  private Map<String, ByteString> listHandlerReleases(Deployment deployment) {
    Map<String, ByteString> releases = new TreeMap<>();
    ByteString current = deployment.getCurrentRelease();
    if (!current.isEmpty()) {
      manifests
          .apply(current)
          .getEffectsList()
          .forEach(effect -> releases.put(effect.getName(), current));
    }
    for (Supplier supplier : deployment.getSuppliersList()) {
      if (Suppliers.isLimitedToVersion(supplier)) {
        releases.putIfAbsent(supplier.getName(), supplier.getRelease());
      } else if (supplier.getKind() == SupplierKind.SUPPLIER_HANDLER) {
        releases.put(supplier.getName(), supplier.getRelease());
      }
    }
    return releases;
  }

  private void describeProjections() {
    Map<String, ProjectionManifest> previousProjections = new TreeMap<>();
    previous
        .getProjectionsList()
        .forEach(projection -> previousProjections.put(projection.getName(), projection));
    for (ProjectionManifest projection : next.getProjectionsList()) {
      String name = projection.getName();
      ProjectionManifest previousProjection = previousProjections.remove(name);
      if (previousProjection == null) {
        notes.add("Projection %s: added at version %d.".formatted(name, projection.getVersion()));
      } else if (!Deployments.haveSameRows(previousProjection, projection)) {
        notes.add(
            "Projection %s: changes from %s to %s."
                .formatted(
                    name, formatProjection(previousProjection), formatProjection(projection)));
      } else {
        describeCode(
            "Projection " + name,
            Suppliers.getProjectorRelease(previous, name),
            Suppliers.getProjectorRelease(next, name),
            manifest ->
                SchemaCheck.findProjector(manifest, name).map(ProjectorManifest::getFingerprint));
      }
    }
    previousProjections
        .keySet()
        .forEach(name -> notes.add("Projection %s: removed.".formatted(name)));
  }

  private static String formatProjection(ProjectionManifest projection) {
    return "version %d of type %s%s"
        .formatted(
            projection.getVersion(),
            projection.getStreamType(),
            projection.getJdbcSecret().isEmpty()
                ? ""
                : " in database " + projection.getJdbcSecret());
  }

  /** Code that returns to an older release's is how a branch without a recent fix shows. */
  private void describeCode(
      String subject,
      ByteString previousRelease,
      ByteString release,
      Function<ReleaseManifest, Optional<ByteString>> fingerprints) {
    ReleaseManifest previousManifest = manifests.apply(previousRelease);
    ReleaseManifest manifest = manifests.apply(release);
    Optional<ByteString> fingerprint = fingerprints.apply(manifest);
    if (!fingerprint.equals(fingerprints.apply(previousManifest))) {
      String replacement =
          Deployments.getReferencedReleases(previous).stream()
              .filter(older -> fingerprints.apply(manifests.apply(older)).equals(fingerprint))
              .findFirst()
              .map(older -> "the code that release %s already had".formatted(formatRelease(older)))
              .orElse("different code");
      notes.add(
          "%s: the code of release %s is replaced by %s."
              .formatted(subject, formatRelease(previousRelease), replacement));
    } else if (!manifest.getLibraryFingerprint().equals(previousManifest.getLibraryFingerprint())) {
      notes.add(
          "%s: the nested libraries of release %s are replaced."
              .formatted(subject, formatRelease(previousRelease)));
    }
  }
}
