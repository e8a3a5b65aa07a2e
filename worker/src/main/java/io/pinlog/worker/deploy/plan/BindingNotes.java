package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.engine.check.DeployedLogic;
import io.pinlog.engine.check.SchemaKey;
import io.pinlog.worker.deploy.plan.BindingEditor.Entry;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Tells the operator which projections a plan changes, and which code. */
final class BindingNotes {
  private BindingNotes() {}

  static List<String> describeProjections(Deployment previous, Deployment next) {
    List<String> notes = new ArrayList<>();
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
      }
    }
    previousProjections
        .keySet()
        .forEach(name -> notes.add("Projection %s: removed.".formatted(name)));
    return notes;
  }

  /** Lists the code that a deploy changes. A move between identical classes is no change. */
  static Set<String> describeCode(Deployment previous, Deployment next, ReleaseCode code) {
    BindingEditor before = new BindingEditor(next, previous.getBindingTable());
    Set<String> notes = new LinkedHashSet<>();
    new BindingEditor(next, next.getBindingTable())
        .listEntries()
        .forEach(
            (cell, entry) -> {
              Entry replaced = before.findEntry(cell);
              if (replaced == null || cell.isPending()) {
                return;
              }
              ByteString release = replaced.release();
              if (!code.haveSameCode(release, entry.release(), cell.key())) {
                notes.add(
                    "%s: the %s of release %s are replaced."
                        .formatted(
                            BindingKeys.formatCode(cell.key()),
                            code.haveSameClasses(release, entry.release(), cell.key())
                                ? "nested libraries"
                                : "classes",
                            ReleaseCode.formatRelease(release)));
                if (cell.key().getKind() == BindingKind.BINDING_UPCASTER) {
                  describeOwnUpcasters(next, cell.key(), entry.release(), code, notes);
                }
              }
            });
    return notes;
  }

  /** A logic's own upcaster is part of its replay, so only a takeover replaces it. */
  private static void describeOwnUpcasters(
      Deployment next, BindingKey key, ByteString bound, ReleaseCode code, Set<String> notes) {
    List<DeployedLogic> versions =
        DeployedLogic.listVersions(next, code::getManifest).stream()
            .filter(version -> version.getStreamType().equals(key.getStreamType()))
            .filter(
                version ->
                    version.logic().getUpcastersList().stream()
                        .map(upcaster -> new SchemaKey(upcaster.getSource()))
                        .anyMatch(ReleaseCode.getSchema(key)::equals))
            .filter(version -> !code.haveSameCode(version.assignment().getRelease(), bound, key))
            .toList();
    if (!versions.isEmpty()) {
      notes.add(
          "%s%s: the streams of versions %.200s keep their logic's own upcaster until a takeover replaces it."
              .formatted(
                  versions.stream().anyMatch(DeployedLogic::isAboveStartVersion) ? "Warning: " : "",
                  BindingKeys.formatCode(key),
                  versions.stream().map(version -> version.logic().getLogicVersion()).toList()));
    }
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
}
