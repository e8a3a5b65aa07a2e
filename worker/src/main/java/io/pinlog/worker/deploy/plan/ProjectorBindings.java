package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.PinlogException;
import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.BindingState;
import io.pinlog.api.v1.DeployedProjection;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.engine.check.Bindings;
import io.pinlog.engine.check.ConverterGraph;
import io.pinlog.engine.check.DeployedLogic;
import io.pinlog.engine.check.SchemaCheck;
import io.pinlog.engine.check.SchemaKey;
import io.pinlog.worker.deploy.plan.BindingEditor.Cell;
import io.pinlog.worker.deploy.plan.BindingEditor.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Chooses the version of each projection, and keeps a projector bound for each one in use. */
public final class ProjectorBindings {
  /** Whether a projection keeps its higher version when no higher logic version is served. */
  enum Retention {
    ALWAYS,
    /** For a deploy, which must not fail on records that a withdrawn release has been reading. */
    IF_WITHDRAWN,
    NEVER
  }

  private ProjectorBindings() {}

  /**
   * Binds the code of live rows that release 0.3.0 had left on an earlier projection version. Only
   * {@code previous}, which has no table, names their patches and fallbacks.
   */
  public static Deployment bindAdoptedBuilds(
      Deployment previous, Deployment next, Function<ByteString, ReleaseManifest> manifests) {
    Deployment bound = next;
    for (DeployedProjection projection : next.getProjectionBuildsList()) {
      ProjectionManifest live = projection.getLive().getManifest();
      if (projection.getIsRemoved()
          || new Bindings(bound, manifests).findMainProjector(live).isPresent()) {
        continue;
      }
      BindingEditor table = new BindingEditor(bound, bound.getBindingTable());
      for (ByteString release :
          Suppliers.listEarlierProjectors(
                  previous, live.getName(), projection.getLive().getRelease())
              .reversed()) {
        SchemaCheck.findProjector(manifests.apply(release), live.getName())
            .filter(projector -> ProjectionBuilds.haveSameVersion(projector.getProjection(), live))
            .ifPresent(projector -> bindEvents(table, projector, release));
      }
      bound = table.buildDeployment();
    }
    return bound;
  }

  private static void bindEvents(
      BindingEditor table, ProjectorManifest projector, ByteString release) {
    listKeys(projector)
        .forEach(
            key -> table.setEntry(new Cell(key, BindingKeys.ALL_VERSIONS), new Entry(release, 0)));
  }

  /** Binds the projector of {@code release} to {@code projection}, unless that has one. */
  private static Deployment bindProjector(
      Deployment deployment, ProjectionManifest projection, ReleaseManifest release) {
    BindingKey mainKey = BindingKeys.createProjectorKey(projection, "", 0);
    if (BindingKeys.findBinding(deployment.getBindingTable(), mainKey, BindingKeys.ALL_VERSIONS)
        .isPresent()) {
      return deployment;
    }
    BindingEditor table = new BindingEditor(deployment, deployment.getBindingTable());
    SchemaCheck.findProjector(release, projection.getName())
        .ifPresent(projector -> bindEvents(table, projector, release.getRelease()));
    return table.buildDeployment();
  }

  /** Removes the projectors of the projection versions that are neither declared nor built. */
  public static Deployment pruneProjectors(Deployment deployment) {
    Deployment.Builder pruned = deployment.toBuilder();
    pruned.getBindingTableBuilder().clearBindings();
    for (Binding binding : deployment.getBindingTable().getBindingsList()) {
      BindingKey key = binding.getKey();
      if (key.getKind() != BindingKind.BINDING_PROJECTOR
          || ProjectionBuilds.usesVersion(
              deployment, key.getName(), key.getStreamType(), key.getProjectionVersion())) {
        pruned.getBindingTableBuilder().addBindings(binding);
      }
    }
    return pruned.build();
  }

  static List<BindingKey> listKeys(ProjectorManifest projector) {
    ProjectionManifest projection = projector.getProjection();
    List<BindingKey> keys = new ArrayList<>();
    keys.add(BindingKeys.createProjectorKey(projection, "", 0));
    projector
        .getEventsList()
        .forEach(
            event ->
                keys.add(
                    BindingKeys.createProjectorKey(
                        projection, event.getType(), event.getSchemaVersion())));
    return keys;
  }

  /**
   * Declares the projections of the current release. But if one would stop at an event of a ramping
   * or withdrawn release, which has a higher version of that projection, it declares that version.
   *
   * @param retention says when the version that {@code previous} declares is a candidate
   */
  static Deployment declareProjections(
      Deployment previous, Deployment planned, Retention retention, ReleaseCode code) {
    ReleaseManifest current = code.getManifest(planned.getCurrentRelease());
    List<ByteString> newerReleases =
        DeployedLogic.listVersions(planned, code::getManifest).reversed().stream()
            .filter(version -> version.isServed() && version.isAboveStartVersion())
            .map(version -> version.assignment().getRelease())
            .toList();
    Deployment next = planned.toBuilder().clearProjections().build();
    for (ProjectionManifest own : current.getProjectionsList()) {
      List<ByteString> candidates = new ArrayList<>(newerReleases);
      findMainProjector(previous, own.getName(), code)
          .filter(
              release ->
                  retention == Retention.ALWAYS
                      || !newerReleases.isEmpty()
                      || (retention == Retention.IF_WITHDRAWN
                          && !release.equals(previous.getCurrentRelease())))
          .ifPresent(candidates::addFirst);
      ProjectionManifest projection = own;
      next = bindProjector(next, projection, current);
      for (ByteString candidate : candidates) {
        ReleaseManifest release = code.getManifest(candidate);
        ProjectorManifest newer = SchemaCheck.findProjector(release, own.getName()).orElse(null);
        if (newer != null && mustReplace(next, projection, newer, candidate, code)) {
          projection = newer.getProjection();
          next = bindProjector(next, projection, release);
        }
      }
      if (!previous.getProjectionsList().contains(projection)) {
        next = bindNewerEvents(next, projection, code);
      }
      next = next.toBuilder().addProjections(projection).build();
    }
    return next;
  }

  /** Binds what the higher versions added to {@code projection} while it was not declared. */
  private static Deployment bindNewerEvents(
      Deployment deployment, ProjectionManifest projection, ReleaseCode code) {
    BindingKey mainKey = BindingKeys.createProjectorKey(projection, "", 0);
    ByteString main =
        new Bindings(deployment, code::getManifest)
            .findMainProjector(projection)
            .orElse(ByteString.EMPTY);
    BindingEditor table = new BindingEditor(deployment, deployment.getBindingTable());
    for (DeployedLogic version :
        DeployedLogic.listVersions(deployment, code::getManifest).reversed()) {
      ByteString release = version.assignment().getRelease();
      if (main.isEmpty()
          || !version.isAboveStartVersion()
          || !code.getRowShape(release, mainKey).equals(code.getRowShape(main, mainKey))) {
        continue;
      }
      BindingState state =
          version.isServed() ? BindingState.BINDING_ACTIVE : BindingState.BINDING_SUSPENDED;
      code.listKeys(release).stream()
          .filter(
              key -> ReleaseCode.getMainKey(key).equals(mainKey) && !code.storesEvent(main, key))
          .map(key -> new Cell(key, BindingKeys.ALL_VERSIONS))
          .filter(cell -> table.findEntry(cell) == null)
          .forEach(cell -> table.setEntry(cell, new Entry(release, state, 0)));
    }
    return table.buildDeployment();
  }

  /** Refuses flags that let two projectors write rows of different shapes to one projection. */
  static void requireOneRowShape(Deployment deployment, ReleaseCode code) {
    Map<BindingKey, String> shapes = new HashMap<>();
    for (Binding binding : deployment.getBindingTable().getBindingsList()) {
      BindingKey key = binding.getKey();
      if (key.getKind() != BindingKind.BINDING_PROJECTOR
          || binding.getMaxVersion() != BindingKeys.ALL_VERSIONS
          || binding.getState() == BindingState.BINDING_SUSPENDED) {
        continue;
      }
      String shape = code.getRowShape(binding.getRelease(), key);
      String expected = shapes.computeIfAbsent(ReleaseCode.getMainKey(key), _ -> shape);
      if (!shape.equals(expected)) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "--bind: expected %s to write rows of the shape %s, found %s; bind all of %s to one release"
                .formatted(
                    BindingKeys.formatKey(key), expected, shape, BindingKeys.formatCode(key)));
      }
    }
  }

  /** Finds the cell of the main projector of a projection's declared version. */
  static Optional<Cell> findMainCell(Deployment deployment, String projectionName) {
    return deployment.getProjectionsList().stream()
        .filter(projection -> projection.getName().equals(projectionName))
        .findAny()
        .map(projection -> BindingKeys.createProjectorKey(projection, "", 0))
        .map(key -> new Cell(key, BindingKeys.ALL_VERSIONS));
  }

  /** Finds the release of the declared version of a projection. */
  static Optional<ByteString> findMainProjector(
      Deployment deployment, String projectionName, ReleaseCode code) {
    return deployment.getProjectionsList().stream()
        .filter(projection -> projection.getName().equals(projectionName))
        .findAny()
        .flatMap(new Bindings(deployment, code::getManifest)::findMainProjector);
  }

  private static boolean mustReplace(
      Deployment deployment,
      ProjectionManifest projection,
      ProjectorManifest newer,
      ByteString newerRelease,
      ReleaseCode code) {
    String streamType = projection.getStreamType();
    if (newer.getProjection().getVersion() <= projection.getVersion()
        || !newer.getProjection().getStreamType().equals(streamType)) {
      return false;
    }
    Bindings bindings = new Bindings(deployment, code::getManifest);
    ProjectorManifest projector =
        bindings
            .findMainProjector(projection)
            .flatMap(id -> SchemaCheck.findProjector(code.getManifest(id), projection.getName()))
            .orElse(ProjectorManifest.getDefaultInstance());
    ConverterGraph converters = new ConverterGraph(deployment, streamType, code::getManifest);
    for (BindingKey key : listKeys(newer)) {
      SchemaKey event = ReleaseCode.getSchema(key);
      if (code.storesEvent(newerRelease, key)
          && bindings.findProjector(projection, event).isEmpty()
          && SchemaCheck.stopsProjector(event, projector, converters)) {
        return true;
      }
    }
    return false;
  }
}
