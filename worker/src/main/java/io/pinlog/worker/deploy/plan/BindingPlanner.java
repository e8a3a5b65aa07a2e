package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.CodeHistory;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.PatchOptions;
import io.pinlog.api.v1.RetirementStep;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.engine.check.DeployedLogic;
import io.pinlog.worker.deploy.plan.BindingEditor.Cell;
import io.pinlog.worker.deploy.plan.BindingEditor.Entry;
import io.pinlog.worker.deploy.plan.DeploymentEditor.VersionKey;
import io.pinlog.worker.deploy.plan.ProjectorBindings.Retention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Derives the binding table of one rollout, whose logic versions are already planned. */
final class BindingPlanner {
  private final ApplicationState state;
  private final RolloutRequest request;
  private final List<GenerationRecord> generations;
  private final ReleaseCode code;
  private final TableConversion conversion;
  private final CodeHistories histories;
  private final Set<ByteString> retainedReleases;
  private final BindFlags flags;
  private final Deployment current;
  private final List<String> warnings = new ArrayList<>();

  BindingPlanner(
      ApplicationState state,
      RolloutRequest request,
      List<GenerationRecord> generations,
      ReleaseCode code) {
    this.state = state;
    this.request = request;
    this.generations = generations;
    this.code = code;
    conversion = new TableConversion(state, generations, code);
    current = conversion.convertCurrentDeployment();
    histories = new CodeHistories(state.getCodeHistoriesList(), code);
    if (DeployRecall.isRequired(state, request)) {
      conversion.recallDeploys(histories);
    }
    retainedReleases = Deployments.getRetainedReleases(state);
    Set<ByteString> bindable = Deployments.getRetainedReleases(state);
    bindable.add(request.getDeploy().getRelease());
    List<String> binds = new ArrayList<>(request.getDeploy().getBindsList());
    binds.addAll(request.getRollback().getBindsList());
    binds.addAll(request.getRetirement().getBindsList());
    flags = new BindFlags(binds, bindable, code);
  }

  /** Returns the deployment before the rollout, which has a table whatever its feature level. */
  Deployment getCurrentDeployment() {
    return current;
  }

  List<CodeHistory> listHistories() {
    return DeployRecall.recordUnrecalledGeneration(state, request, histories.listHistories());
  }

  List<String> listWarnings() {
    return warnings;
  }

  /** Returns {@code plannedVersions} with its table and its projections, or throws a refusal. */
  Deployment planBindings(Deployment plannedVersions) {
    Deployment planned =
        TableConversion.replaceSuppliers(plannedVersions, current.getBindingTable());
    Deployment bound;
    if (request.hasDeploy()) {
      DeployDraft draft =
          new DeployDraft(current, planned, request.getDeploy(), code, histories, conversion);
      new LibraryCheck(draft).checkLibraries(flags);
      DeployBinder binder = new DeployBinder(draft);
      bound = binder.bindRelease(flags);
      UnboundConverters.checkOmittedConverters(
          current, request.getDeploy().getRelease(), flags, code);
      warnings.addAll(binder.listWarnings());
    } else if (request.hasRollback()) {
      bound = planRollback(planned, request.getRollback());
    } else if (request.hasShadowMismatch()) {
      bound = planReversal(planned, retainedReleases::contains);
    } else if (request.hasPatch()) {
      bound = planPatch(planned, request.getPatch());
    } else if (request.hasRetirement()) {
      return planRetirement(planned, request.getRetirement().getRelease());
    } else if (!planned.getCurrentRelease().equals(current.getCurrentRelease())) {
      Deployment unreverted =
          new RevertedReleases(generations).findIncompleteReversal().orElseThrow();
      Deployment target = conversion.convertGeneration(unreverted.getGeneration());
      bound =
          new RollbackBinder(planned, target, retainedReleases::contains, code)
              .revertReleases(current.getCurrentRelease()::equals)
              .buildDeployment();
    } else {
      bound = planned;
    }
    if (!flags.isEmpty()) {
      ProjectorBindings.requireOneRowShape(bound, code);
    }
    Retention retention = request.hasDeploy() ? Retention.IF_WITHDRAWN : Retention.ALWAYS;
    return ProjectorBindings.declareProjections(
        request.hasPatch() ? bound : current,
        bound,
        request.getRollback().getPark() ? Retention.NEVER : retention,
        code);
  }

  /** Returns the generation after a rollback of {@code next}, which is a deploy. */
  Deployment predictRollback(Deployment next) {
    DeploymentEditor editor = new DeploymentEditor(current);
    for (VersionKey key : new DeploymentEditor(next).listVersions()) {
      if (!editor.containsVersion(key)) {
        editor.addVersion(key, code.getManifest(request.getDeploy().getRelease()));
      }
    }
    Deployment planned =
        editor.buildPlan(0).deployment().toBuilder()
            .setBindingTable(next.getBindingTable())
            .build();
    BindingEditor table =
        new RollbackBinder(planned, current, _ -> true, code).restoreTable((_, _) -> false, false);
    return ProjectorBindings.declareProjections(
        next, table.buildDeployment(), Retention.ALWAYS, code);
  }

  /** Returns the generation after the JAR that ramps in {@code next} is deployed in full. */
  Deployment predictFullDeploy(Deployment next) {
    DeployOptions options = request.getDeploy().toBuilder().clearRampPercent().build();
    Plan plan =
        DeployPlanner.planDeploy(
            state.toBuilder().setDeployment(next).build(), options, code::getManifest);
    DeployBinder binder =
        new DeployBinder(
            new DeployDraft(
                next,
                plan.deployment(),
                options,
                code,
                new CodeHistories(List.of(), code),
                conversion));
    return ProjectorBindings.declareProjections(
        next, binder.predictDeployment(), Retention.IF_WITHDRAWN, code);
  }

  private Deployment planRollback(Deployment planned, RollbackOptions options) {
    boolean isExplicit = options.getToGeneration() != 0;
    long generation = isExplicit ? options.getToGeneration() : state.getParentGeneration();
    Deployment target =
        isExplicit
            ? conversion.convertGeneration(generation)
            : removeReverted(
                planned, generation, new RevertedReleases(generations), retainedReleases::contains);
    Set<VersionKey> laterVersions =
        RollbackPlanner.listLaterVersions(state, generation, generations);
    // Undoing one deploy must not undo a fix that `--keep` has left on a later version.
    boolean undoesOneDeploy = generation == state.getParentGeneration();
    BiPredicate<Cell, Entry> isKept =
        (cell, entry) ->
            laterVersions.contains(new VersionKey(cell.key().getStreamType(), cell.version()))
                && (options.getKeep() || (undoesOneDeploy && !isFromLastDeploy(cell, entry)));
    BindingEditor table =
        new RollbackBinder(planned, target, retainedReleases::contains, code)
            .restoreTable(isKept, options.getPark());
    Set<Cell> stranded = listStrandedCells(planned, target, table, isKept);
    Set<Cell> decided =
        flags.applyFlags(table, new BindingEditor(planned, current.getBindingTable()), stranded);
    stranded.removeAll(decided);
    if (!stranded.isEmpty()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Generation %d binds %s to a retired release, so the code that this rollback withdraws would keep running. Pass %s to choose other code, or %s."
              .formatted(
                  generation,
                  String.join(", ", listKeyNames(stranded)),
                  BindFlags.formatFlag("all", "RELEASE"),
                  BindFlags.formatFlag("all", "keep")));
    }
    return table.buildDeployment();
  }

  /** Returns the cells that stay on an undone deploy, because their earlier release is retired. */
  private Set<Cell> listStrandedCells(
      Deployment planned, Deployment target, BindingEditor table, BiPredicate<Cell, Entry> isKept) {
    Set<ByteString> undoneReleases =
        generations.stream()
            .skip(target.getGeneration())
            .map(generation -> generation.getRequest().getDeploy().getRelease())
            .collect(Collectors.toSet());
    Set<Cell> cells = new TreeSet<>(Cell.ORDER);
    new BindingEditor(planned, target.getBindingTable())
        .listEntries()
        .forEach(
            (cell, earlier) -> {
              Entry entry = table.findEntry(cell);
              if (!retainedReleases.contains(earlier.release())
                  && entry != null
                  && undoneReleases.contains(entry.release())
                  && !isKept.test(cell, entry)
                  && !cell.isPending()
                  && (!cell.isHandler() || code.canSchedule(planned, cell))) {
                cells.add(cell);
              }
            });
    return cells;
  }

  private static List<String> listKeyNames(Set<Cell> cells) {
    return cells.stream().map(cell -> BindingKeys.formatKey(cell.key())).distinct().toList();
  }

  /** Returns whether the last deploy has bound the entry, or the version only shares it. */
  private boolean isFromLastDeploy(Cell cell, Entry entry) {
    RolloutRequest last =
        generations.get(Math.toIntExact(state.getParentGeneration())).getRequest();
    return last.getDeploy().getRelease().equals(entry.release())
        || code.getHighestVersion(entry.release(), cell.key().getStreamType()) < cell.version();
  }

  private Deployment planReversal(Deployment planned, Predicate<ByteString> isRetained) {
    Deployment reverted =
        removeReverted(
            planned,
            current.getGeneration(),
            RevertedReleases.assumeReversal(state, generations),
            isRetained);
    return planned.toBuilder().setBindingTable(reverted.getBindingTable()).build();
  }

  /** Returns {@code generation}, with what preceded each entry of a reverted takeover. */
  private Deployment removeReverted(
      Deployment planned,
      long generation,
      RevertedReleases reverted,
      Predicate<ByteString> isRetained) {
    Deployment deployment = conversion.convertGeneration(generation);
    Predicate<ByteString> isReverted = release -> reverted.isReverted(deployment, release);
    long parent = generations.get(Math.toIntExact(generation - 1)).getParentGeneration();
    if (parent == 0
        || deployment.getBindingTable().getBindingsList().stream()
            .noneMatch(binding -> isReverted.test(binding.getRelease()))) {
      return deployment;
    }
    BindingEditor table =
        new RollbackBinder(
                planned.toBuilder().setBindingTable(deployment.getBindingTable()).build(),
                removeReverted(planned, parent, reverted, isRetained),
                isRetained,
                code)
            .revertReleases(isReverted);
    return deployment.toBuilder()
        .setBindingTable(table.buildDeployment().getBindingTable())
        .build();
  }

  private Deployment planPatch(Deployment planned, PatchOptions options) {
    Map<ByteString, ByteString> copies = new HashMap<>();
    options
        .getReplacementsList()
        .forEach(pair -> copies.put(pair.getOriginal(), pair.getPatched()));
    options
        .getReplacementsList()
        .forEach(pair -> histories.recordPatch(pair.getOriginal(), pair.getPatched()));
    BindingEditor table = new BindingEditor(planned, planned.getBindingTable());
    ByteString rampCopy = copies.get(table.getRampRelease());
    if (rampCopy != null) {
      histories.recordPatchedRamp(table.getRampRelease(), rampCopy);
      table.setRampRelease(rampCopy);
    }
    table
        .listEntries()
        .forEach(
            (cell, entry) -> {
              ByteString copy = copies.get(entry.release());
              if (copy != null) {
                histories.recordReplacement(entry.release(), copy, cell.key());
                table.setEntry(cell, new Entry(copy, entry.state(), entry.minLockedVersion()));
              }
            });
    return table.buildDeployment();
  }

  /** Only the last step changes the table, but the first one predicts its refusal. */
  private Deployment planRetirement(Deployment planned, ByteString release) {
    RetirementStep step = request.getRetirement().getStep();
    if (step == RetirementStep.RETIREMENT_CANCEL) {
      return planned;
    }
    List<DeployedLogic> versions =
        DeployedLogic.listVersions(planned, code::getManifest).stream()
            .filter(version -> !version.assignment().getRetiring())
            .toList();
    BindingEditor table = new BindingEditor(planned, planned.getBindingTable());
    table
        .listEntries()
        .forEach(
            (cell, entry) -> {
              if (entry.release().equals(release) && !isUsed(planned, versions, cell)) {
                table.setEntry(cell, null);
              }
            });
    flags.applyFlags(table, table, listCells(table, release));
    requireUnbound(release, listCells(table, release));
    if (state.getTakeoverGeneration() != 0) {
      Deployment reverted = planReversal(planned, retainedReleases::contains);
      if (listCells(new BindingEditor(planned, reverted.getBindingTable()), release).stream()
          .anyMatch(
              cell -> isUsed(planned, versions, cell) && !isBoundTo(current, cell, release))) {
        throw RetirementPlanner.createReversalConflict(release);
      }
    }
    Deployment retired = table.buildDeployment();
    for (var projection : retired.getProjectionsList()) {
      if (ProjectorBindings.findMainProjector(retired, projection.getName(), code).isEmpty()
          && ProjectorBindings.findMainProjector(current, projection.getName(), code).isPresent()) {
        throw RetirementPlanner.createConflict(
            release, "projection %s needs a projector".formatted(projection.getName()));
      }
    }
    return step == RetirementStep.RETIREMENT_REMOVE ? retired : planned;
  }

  private static boolean isBoundTo(Deployment deployment, Cell cell, ByteString release) {
    return BindingKeys.findBinding(deployment.getBindingTable(), cell.key(), cell.version())
        .filter(binding -> binding.getRelease().equals(release))
        .isPresent();
  }

  /** A converter is always in use, because any producer may still send its source schema. */
  private boolean isUsed(Deployment planned, List<DeployedLogic> versions, Cell cell) {
    if (cell.version() != BindingKeys.ALL_VERSIONS) {
      return !ReleaseCode.getAssignment(planned, cell).getRetiring()
          && (cell.isPending() || code.canSchedule(planned, cell));
    }
    String streamType = cell.key().getStreamType();
    return !cell.isProjector()
        || cell.key().getEvent().isEmpty()
        || Deployments.findStreamType(planned, streamType) == null
        || versions.stream()
            .filter(version -> version.getStreamType().equals(streamType))
            .anyMatch(
                version ->
                    DeployedLogic.listStoredSchemas(version.logic())
                        .contains(ReleaseCode.getSchema(cell.key())));
  }

  private static Set<Cell> listCells(BindingEditor table, ByteString release) {
    return table.listEntries().entrySet().stream()
        .filter(entry -> entry.getValue().release().equals(release))
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(() -> new TreeSet<>(Cell.ORDER)));
  }

  private static void requireUnbound(ByteString release, Set<Cell> cells) {
    if (cells.isEmpty()) {
      return;
    }
    List<String> names = listKeyNames(cells);
    String target =
        names.size() == 1 && cells.stream().allMatch(cell -> cell.version() == 0)
            ? names.getFirst()
            : "all";
    throw RetirementPlanner.createConflict(
        release,
        "it is bound to %s. Deploy a release that has that code, or pass %s, or %s if nothing will need it"
            .formatted(
                String.join(", ", names),
                BindFlags.formatFlag(target, "RELEASE"),
                BindFlags.formatFlag(target, "none")));
  }
}
