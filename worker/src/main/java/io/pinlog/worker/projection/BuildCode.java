package io.pinlog.worker.projection;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionBuildOrBuilder;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.ProjectionDefinition;
import io.pinlog.engine.ProjectionStep;
import io.pinlog.engine.ProjectorSelection;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.Bindings;
import io.pinlog.engine.check.SchemaKey;
import io.pinlog.worker.extension.RecordConverter;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.projection.BuildTargets.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the projectors that apply records to the builds of one projection. Thread-safe; blocks. */
final class BuildCode {
  /** A page is limited by its stored bytes, which exclude the states that its records omit. */
  private static final int MAX_REPLAYED_BYTES = 32 << 20;

  /** The states that were replayed for a page are too large, and a smaller page can be read. */
  static final class ReplayLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The record count to request instead. */
    final int recordCount;

    ReplayLimitException(int recordCount) {
      this.recordCount = recordCount;
    }
  }

  private final WorkerContext context;
  private final BuildTargets targets;
  private final Deployment deployment;
  private final String name;
  private final Bindings bindings;
  private final ArchiveFeed archive;

  BuildCode(WorkerContext context, BuildTargets targets, ArchiveFeed archive) {
    this.archive = archive;
    this.context = context;
    this.targets = targets;
    deployment = targets.deployment();
    bindings = new Bindings(deployment, id -> context.getRelease(id).getManifest());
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
    return findBoundRelease(build).orElseGet(() -> listEarlierReleases(build).getFirst());
  }

  ProjectionDefinition getDefinition(ProjectionBuildOrBuilder build) {
    return context.getRelease(getMainRelease(build)).findProjection(name).orElseThrow();
  }

  /**
   * Converts each record of the last page, and selects the projector that applies it to {@code
   * build}. Confined to the thread that reads the pages.
   *
   * @param halfCount see {@link BuildFeed.Page#computeHalfCount}; 0 disables the limit
   * @throws ReplayLimitException instead of converting a record after {@link #MAX_REPLAYED_BYTES}
   */
  List<ProjectionStep> createSteps(
      ProjectionBuildOrBuilder build, List<StreamChange> changes, int halfCount) {
    if (changes.isEmpty()) {
      return List.of();
    }
    String streamType = build.getStreamType();
    Optional<Deployment> typeDeployment = RecordConverter.findDeployment(context, streamType);
    if (typeDeployment.isEmpty() && context.getOwnedApplications().isEmpty()) {
      // Without the converters of the stream type's application, records would seem to be ignored.
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "Projection " + name + " is changing its owner");
    }
    // The stream type may belong to another application, or to none.
    RecordConverter converter =
        new RecordConverter(
            context, typeDeployment.orElse(deployment), streamType, this::findArchivedRelease);
    ProjectionDefinition main = getDefinition(build);
    Map<SchemaKey, ProjectionDefinition> projectorsByEvent = new HashMap<>();
    ProjectorSelection projectors =
        new ProjectorSelection(
            main,
            event ->
                projectorsByEvent.computeIfAbsent(
                    new SchemaKey(event), schema -> findProjector(build, schema).orElse(main)));
    List<ProjectionStep> steps = new ArrayList<>(changes.size());
    long replayedBytes = 0;
    for (StreamChange change : changes) {
      if (replayedBytes > MAX_REPLAYED_BYTES && halfCount > 0) {
        throw new ReplayLimitException(Math.min(steps.size(), halfCount));
      }
      try {
        ProjectionStep step = converter.createProjectionStep(change, projectors);
        replayedBytes += countStateBytes(step.record()) - countStateBytes(change.getRecord());
        steps.add(step);
      } catch (PinlogException e) {
        throw RecordConverter.addLocation(change, e);
      }
    }
    return steps;
  }

  /** Returns whether a page twice as large would probably be discarded after its replays. */
  static boolean isNearReplayLimit(List<StreamChange> changes, List<ProjectionStep> steps) {
    long replayedBytes =
        steps.stream().mapToLong(step -> countStateBytes(step.record())).sum()
            - changes.stream().mapToLong(change -> countStateBytes(change.getRecord())).sum();
    return replayedBytes > MAX_REPLAYED_BYTES / 2;
  }

  private static int countStateBytes(StreamRecord record) {
    return record.getPreviousState().size() + record.getReset().getPreviousState().size();
  }

  private Optional<Release> findArchivedRelease(String streamId, long position) {
    return archive
        .findReleases(streamId)
        .flatMap(releases -> releases.findRelease(context.getReleaseCache(), position));
  }

  private boolean isDeclared(ProjectionBuildOrBuilder build) {
    return BuildTargets.hasVersion(build, targets.declared()) && !isWithdrawn(build);
  }

  private ByteString getDeclaredRelease() {
    return bindings.findMainProjector(targets.declared()).orElseThrow();
  }

  /** At feature level 3, only the declared version has bindings. */
  private Optional<ByteString> findBoundRelease(ProjectionBuildOrBuilder build) {
    return deployment.hasBindingTable() || isDeclared(build)
        ? bindings.findMainProjector(targets.getManifest(build))
        : Optional.empty();
  }

  private Optional<ProjectionDefinition> findProjector(
      ProjectionBuildOrBuilder build, SchemaKey event) {
    if (findBoundRelease(build).isEmpty()) {
      return listEarlierReleases(build).stream()
          .flatMap(release -> context.getRelease(release).findProjection(name).stream())
          .filter(projector -> BuildTargets.hasVersion(build, projector.getManifest()))
          .filter(projector -> projector.canReadPayload(event.createPayload()))
          .findFirst();
    }
    Optional<Binding> binding = bindings.findProjector(targets.getManifest(build), event);
    if (binding.filter(found -> found.getState() == BindingState.BINDING_SUSPENDED).isPresent()) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "the record needs the projector of release %.12s, which `rollback --park` has suspended; deploy a release that reads it"
              .formatted(Hashes.formatHex(binding.orElseThrow().getRelease())));
    }
    return binding.flatMap(found -> context.getRelease(found.getRelease()).findProjection(name));
  }

  private List<ByteString> listEarlierReleases(ProjectionBuildOrBuilder build) {
    return Suppliers.listEarlierProjectors(deployment, name, build.getRelease());
  }
}
