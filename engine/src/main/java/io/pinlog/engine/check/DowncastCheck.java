package io.pinlog.engine.check;

import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.StreamTypeDeployment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the schemas whose downcasters lead a logic or a projector to no event that it can use. */
final class DowncastCheck {
  private final Bindings bindings;
  private final ConverterGraph converters;
  private final List<DeployedLogic> versions;
  private final Set<SchemaKey> sources = new LinkedHashSet<>();
  private final Findings findings;

  private DowncastCheck(
      Bindings bindings, String streamType, List<DeployedLogic> allVersions, Findings findings) {
    this.bindings = bindings;
    this.findings = findings;
    converters = new ConverterGraph(bindings.deployment(), streamType, bindings.manifests());
    versions =
        allVersions.stream().filter(version -> version.getStreamType().equals(streamType)).toList();
    for (DeployedLogic version : versions) {
      version
          .logic()
          .getDowncastersList()
          .forEach(edge -> sources.add(new SchemaKey(edge.getSource())));
    }
  }

  static void checkDowncasters(
      Bindings bindings,
      List<DeployedLogic> versions,
      Predicate<DeployedLogic> isLive,
      Findings findings) {
    for (StreamTypeDeployment type : bindings.deployment().getStreamTypesList()) {
      DowncastCheck check = new DowncastCheck(bindings, type.getStreamType(), versions, findings);
      for (SchemaKey source : check.sources) {
        check.checkLogic(source, isLive);
        bindings.deployment().getProjectionsList().stream()
            .filter(projection -> projection.getStreamType().equals(type.getStreamType()))
            .forEach(projection -> check.checkProjection(source, projection, isLive));
      }
    }
  }

  /** A producer chooses its receivers, so this is only a warning. */
  private void checkLogic(SchemaKey source, Predicate<DeployedLogic> isLive) {
    for (DeployedLogic version : versions) {
      if (!version.isServed() || canAdmitEvent(source, version)) {
        continue;
      }
      Optional<SchemaKey> target = converters.findForbiddenTarget(source, version.logic());
      if (target.isPresent() && isLive.test(version)) {
        findings.addFinding(
            false,
            "%s cannot be delivered to %s".formatted(source, version),
            ", which would upcast the downcaster's %s. Add an upcaster from the first."
                .formatted(target.get()));
      }
    }
  }

  /** A record stores the original of a downcast input, which no logic may list as its own. */
  private void checkProjection(
      SchemaKey source, ProjectionManifest projection, Predicate<DeployedLogic> isLive) {
    Optional<ProjectorManifest> projector =
        bindings
            .findMainProjector(projection)
            .map(bindings.manifests())
            .flatMap(release -> SchemaCheck.findProjector(release, projection.getName()));
    if (projector.isEmpty()
        || bindings.findProjector(projection, source).isPresent()
        || !SchemaCheck.stopsProjector(source, projector.get(), converters)) {
      return;
    }
    versions.stream()
        .filter(version -> version.isServed() && canAdmitEvent(source, version))
        .filter(isLive)
        .findFirst()
        .ifPresent(
            version ->
                findings.addFinding(
                    true,
                    "Projection %s cannot read %s".formatted(projection.getName(), source),
                    ", which %s stores. Add an upcaster from it: a projector never upcasts the result of a downcaster."
                        .formatted(version)));
  }

  private boolean canAdmitEvent(SchemaKey source, DeployedLogic version) {
    return version.inputs().contains(source)
        || converters.canAdmitEvent(source, List.of(version.logic()));
  }
}
