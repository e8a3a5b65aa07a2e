package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.BindingTable;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.Supplier;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.check.Bindings;
import io.pinlog.worker.deploy.plan.BindingEditor.Cell;
import io.pinlog.worker.deploy.plan.BindingEditor.Entry;
import io.pinlog.worker.deploy.plan.DeploymentEditor.VersionKey;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Converts a generation from below feature level 4 to a table that selects the same code. */
final class TableConversion {
  private final ApplicationState state;
  private final List<GenerationRecord> generations;
  private final Set<ByteString> retainedReleases;
  private final ReleaseCode code;

  TableConversion(ApplicationState state, List<GenerationRecord> generations, ReleaseCode code) {
    this.state = state;
    this.generations = generations;
    this.code = code;
    retainedReleases = Deployments.getRetainedReleases(state);
  }

  /** Returns {@code deployment} with {@code table} in place of its suppliers. */
  static Deployment replaceSuppliers(Deployment deployment, BindingTable table) {
    return deployment.toBuilder()
        .setBindingTable(table)
        .clearSuppliers()
        .clearSuspendedProjectors()
        .clearPreferredHandlers()
        .clearPatchedProjectors()
        .build();
  }

  Deployment convertCurrentDeployment() {
    Deployment current = state.getDeployment();
    return current.hasBindingTable() ? current : convertDeployment(current);
  }

  /** Returns the deployment of a generation record, which may lack assignments, with its table. */
  Deployment convertGeneration(long generation) {
    Deployment recorded = getGeneration(generation).getDeployment();
    if (recorded.hasBindingTable()) {
      return recorded;
    } else if (generation == state.getDeployment().getGeneration()) {
      return convertCurrentDeployment();
    }
    return convertDeployment(restoreAssignments(recorded));
  }

  /**
   * Records the deploys in effect, so that a branch from before the upgrade is recognized as stale.
   * Each costs the analysis of a JAR.
   */
  void recallDeploys(CodeHistories histories) {
    visitReplacements(
        DeployRecall.listUnrecalledReleases(state, generations),
        (replaced, release, key) -> {
          // A hotfix of other code does not replace what a ramp has changed.
          if (!histories.hasOlderClasses(release, replaced, key)
              && !histories.hasOlderLibraries(release, replaced, key)) {
            histories.recordReplacement(replaced, release, key);
          }
        });
    Map<BindingKey, ByteString> releasesBeforeHotfix = new HashMap<>();
    visitReplacements(
        DeployRecall.listReleasesWithoutMembers(state, generations),
        (replaced, release, key) -> {
          histories.recordDetails(replaced, release, key);
          ByteString latest = releasesBeforeHotfix.getOrDefault(key, replaced);
          if (code.getHighestVersion(release, key.getStreamType())
              < code.getHighestVersion(latest, key.getStreamType())) {
            releasesBeforeHotfix.put(key, latest);
            return;
          }
          histories.recordCallbacks(latest, release, key);
          if (releasesBeforeHotfix.remove(key) != null) {
            histories.recordMerge(latest, release, key);
          }
        });
  }

  private interface ReplacementVisitor {
    void visitReplacement(ByteString replaced, ByteString release, BindingKey key);
  }

  /** {@code releases} has the latest first. */
  private void visitReplacements(List<ByteString> releases, ReplacementVisitor visitor) {
    Map<BindingKey, ByteString> lastReleases = new HashMap<>();
    for (ByteString release : releases.reversed().stream().filter(this::hasManifest).toList()) {
      for (BindingKey key : code.listKeys(release)) {
        ByteString replaced = lastReleases.put(key, release);
        if (replaced != null) {
          visitor.visitReplacement(replaced, release, key);
        }
      }
    }
  }

  /**
   * Finds the last deployed release whose highest logic version is {@code version}. Only a plan
   * that has the generations finds one.
   */
  Optional<ByteString> findLastRelease(String streamType, int version) {
    if (generations.isEmpty()) {
      return Optional.empty();
    }
    return DeployRecall.listReleases(state, generations, state.getDeployment().getGeneration())
        .stream()
        .filter(
            release ->
                hasManifest(release) && code.getHighestVersion(release, streamType) == version)
        .findFirst();
  }

  /** An old JAR that is lost, or that this build refuses, must not block the conversion. */
  private boolean hasManifest(ByteString release) {
    try {
      code.getManifest(release);
      return true;
    } catch (PinlogException e) {
      if (!DeployRecall.isPermanentFailure(e)) {
        throw e;
      }
      return false;
    }
  }

  /** Returns the deploys and patches that are in effect in {@code generation}, latest first. */
  static Stream<GenerationRecord> listDeploys(List<GenerationRecord> generations, long generation) {
    // The generation after each parent is a deploy or a patch.
    return Stream.iterate(
            generations.get(Math.toIntExact(generation - 1)).getParentGeneration(),
            parent -> parent >= 0,
            parent ->
                parent == 0
                    ? -1
                    : generations.get(Math.toIntExact(parent - 1)).getParentGeneration())
        .map(parent -> generations.get(Math.toIntExact(parent)));
  }

  private Deployment restoreAssignments(Deployment recorded) {
    DeploymentEditor current = new DeploymentEditor(state.getDeployment());
    ReplacedReleases replaced =
        new ReplacedReleases(
            generations.subList(Math.toIntExact(recorded.getGeneration()), generations.size()));
    Deployment.Builder result = recorded.toBuilder().clearSuppliers().clearSuspendedProjectors();
    recorded.getSuppliersList().stream().filter(this::isRetained).forEach(result::addSuppliers);
    recorded.getSuspendedProjectorsList().stream()
        .filter(this::isRetained)
        .forEach(result::addSuspendedProjectors);
    if (!retainedReleases.contains(recorded.getCurrentRelease())) {
      result.clearCurrentRelease();
    }
    for (StreamTypeDeployment.Builder type : result.getStreamTypesBuilderList()) {
      List<VersionAssignment> suspended = type.getSuspendedVersionsList();
      type.clearSuspendedVersions();
      suspended.stream()
          .filter(assignment -> retainedReleases.contains(assignment.getRelease()))
          .forEach(
              assignment ->
                  type.addSuspendedVersions(
                      assignment.toBuilder().clearShadowRelease().clearWithdrawnReleases()));
      for (VersionKey key : current.listVersions()) {
        ByteString release = replaced.getRelease(key, recorded, current.getAssignment(key));
        if (key.streamType().equals(type.getStreamType())
            && replaced.wasServed(key, current)
            && retainedReleases.contains(release)) {
          type.addVersionsBuilder().setLogicVersion(key.logicVersion()).setRelease(release);
        }
      }
    }
    return result.build();
  }

  private boolean isRetained(Supplier supplier) {
    return retainedReleases.contains(supplier.getRelease());
  }

  private Deployment convertDeployment(Deployment deployment) {
    Bindings suppliers = new Bindings(deployment, code::getManifest);
    BindingEditor table = new BindingEditor(deployment, BindingTable.getDefaultInstance());
    Set<ByteString> releases = new LinkedHashSet<>(List.of(deployment.getCurrentRelease()));
    Stream.concat(
            deployment.getSuppliersList().stream(),
            deployment.getSuspendedProjectorsList().stream())
        .forEach(supplier -> releases.add(supplier.getRelease()));
    for (StreamTypeDeployment type : deployment.getStreamTypesList()) {
      Deployments.listAssignments(type).stream()
          .filter(assignment -> assignment.getLogicVersion() >= type.getStartVersion())
          .forEach(assignment -> releases.add(assignment.getRelease()));
    }
    Set<BindingKey> keys = new TreeSet<>(BindingKeys.ORDER);
    releases.forEach(release -> keys.addAll(code.listKeys(release)));
    for (BindingKey key : keys) {
      findSharedEntry(suppliers, key)
          .ifPresent(entry -> table.setEntry(new Cell(key, BindingKeys.ALL_VERSIONS), entry));
    }
    for (StreamTypeDeployment type : deployment.getStreamTypesList()) {
      for (VersionAssignment assignment : Deployments.listAssignments(type)) {
        bindHandlers(suppliers, type.getStreamType(), assignment, keys, table);
      }
      recordRamps(deployment, type, table);
      lockHotfixes(deployment, type, table);
    }
    return replaceSuppliers(deployment, table.buildDeployment().getBindingTable());
  }

  /** Finds the entry of a converter or projector. */
  private static Optional<Entry> findSharedEntry(Bindings suppliers, BindingKey key) {
    return switch (key.getKind()) {
      case BINDING_UPCASTER, BINDING_DOWNCASTER ->
          suppliers
              .findConverter(
                  key.getKind() == BindingKind.BINDING_UPCASTER,
                  key.getStreamType(),
                  ReleaseCode.getSchema(key))
              .map(release -> new Entry(release, 0));
      case BINDING_PROJECTOR ->
          suppliers.deployment().getProjectionsList().stream()
              .filter(projection -> isProjectionOf(projection, key))
              .findAny()
              .flatMap(
                  projection -> suppliers.findProjector(projection, ReleaseCode.getSchema(key)))
              .map(Entry::new);
      case BINDING_HANDLER, UNRECOGNIZED -> Optional.empty();
    };
  }

  private static boolean isProjectionOf(ProjectionManifest projection, BindingKey key) {
    return BindingKeys.createProjectorKey(projection, "", 0).equals(ReleaseCode.getMainKey(key));
  }

  private void bindHandlers(
      Bindings suppliers,
      String streamType,
      VersionAssignment assignment,
      Set<BindingKey> suppliedKeys,
      BindingEditor table) {
    Set<BindingKey> keys = new LinkedHashSet<>(suppliedKeys);
    keys.addAll(code.listKeys(assignment.getRelease()));
    keys.addAll(code.listKeys(assignment.getShadowRelease()));
    Set<BindingKey> withdrawnKeys = new LinkedHashSet<>();
    assignment.getWithdrawnReleasesList().forEach(id -> withdrawnKeys.addAll(code.listKeys(id)));
    keys.addAll(withdrawnKeys);
    for (BindingKey declared : keys) {
      BindingKey key = declared.toBuilder().setStreamType(streamType).build();
      Cell cell = new Cell(key, assignment.getLogicVersion());
      if (cell.isHandler()
          && (suppliedKeys.contains(key)
              || withdrawnKeys.contains(key)
              || code.canSchedule(suppliers.deployment(), cell))) {
        suppliers
            .findHandler(streamType, assignment, key.getName(), ReleaseCode.getSchema(key))
            .ifPresent(release -> table.setEntry(cell, new Entry(release, 0)));
      }
    }
  }

  /** Records the pending code of the running ramp, and of the ramps that it has replaced. */
  private void recordRamps(Deployment deployment, StreamTypeDeployment type, BindingEditor table) {
    if (table.listVersions(type.getStreamType()).higher(type.getStartVersion()) == null) {
      return;
    }
    List<ByteString> ramps =
        listDeploys(generations, deployment.getGeneration())
            .map(deploy -> deploy.getRequest().getDeploy())
            .filter(DeployPlanner::isRamp)
            .map(DeployOptions::getRelease)
            .filter(retainedReleases::contains)
            .toList();
    for (ByteString ramp : ramps.reversed()) {
      table.setRampRelease(ramp);
      int version = code.getHighestVersion(ramp, type.getStreamType());
      VersionAssignment assignment = Deployments.findAssignment(type, version);
      if (assignment == null || version <= type.getStartVersion()) {
        continue;
      }
      for (BindingKey key : code.listKeys(assignment.getRelease())) {
        Entry bound = table.findEntry(new Cell(key, BindingKeys.ALL_VERSIONS));
        if (bound != null
            && key.getStreamType().equals(type.getStreamType())
            && !code.haveSameCode(assignment.getRelease(), bound.release(), key)) {
          table.setEntry(new Cell(key, version), new Entry(assignment.getRelease(), 0));
        }
      }
    }
  }

  /** Locks the code that has changed since a version above the start version was added. */
  private void lockHotfixes(Deployment deployment, StreamTypeDeployment type, BindingEditor table) {
    String streamType = type.getStreamType();
    Set<Integer> higherVersions =
        table.listVersions(streamType).tailSet(type.getStartVersion(), false);
    GenerationRecord addition =
        generations.stream()
            .limit(higherVersions.isEmpty() ? 0 : deployment.getGeneration())
            .filter(
                generation ->
                    generation.getPreviousReleasesList().stream()
                        .anyMatch(
                            previous ->
                                previous.getStreamType().equals(streamType)
                                    && higherVersions.contains(previous.getLogicVersion())))
            .findFirst()
            .orElse(null);
    if (addition == null || addition.getDeployment().getGeneration() == 1) {
      return;
    }
    ByteString baseline =
        getGeneration(addition.getDeployment().getGeneration() - 1)
            .getDeployment()
            .getCurrentRelease();
    table
        .listEntries()
        .forEach(
            (cell, entry) -> {
              if (cell.key().getStreamType().equals(streamType)
                  && !cell.isPending()
                  && code.getHighestVersion(entry.release(), streamType) <= type.getStartVersion()
                  && !(retainedReleases.contains(baseline)
                      && code.haveSameCode(entry.release(), baseline, cell.key()))) {
                table.setEntry(cell, entry.withLock(type.getStartVersion() + 1));
              }
            });
  }

  private GenerationRecord getGeneration(long generation) {
    return generations.get(Math.toIntExact(generation - 1));
  }
}
