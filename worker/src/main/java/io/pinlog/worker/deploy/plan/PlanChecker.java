package io.pinlog.worker.deploy.plan;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.PatchOptions;
import io.pinlog.api.v1.PreferredHandlers;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RetirementOptions;
import io.pinlog.api.v1.RetirementStep;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.Supplier;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.engine.check.Findings;
import io.pinlog.engine.check.Findings.Finding;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.engine.check.SchemaCheck;
import io.pinlog.engine.check.SchemaKey;
import io.pinlog.engine.check.Shapes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * The last step of every plan: assigns its suppliers, and checks its compatibility. It refuses only
 * what the plan itself introduces, so an old incompatibility never blocks a fix, and it never
 * refuses a rollback.
 */
public final class PlanChecker {
  /** A checked plan, and the state from which it starts, with an updated schema registry. */
  public record CheckedPlan(ApplicationState state, Plan plan) {}

  /** Assumes open streams on the versions that {@code isAssumedLive} selects. */
  private record AssumedStreams(
      SchemaCheck.Environment delegate, BiPredicate<String, Integer> isAssumedLive)
      implements SchemaCheck.Environment {
    @Override
    public ReleaseManifest getManifest(ByteString release) {
      return delegate.getManifest(release);
    }

    @Override
    public VersionCount getStreamCounts(String streamType, int logicVersion) {
      return isAssumedLive.test(streamType, logicVersion)
          ? VersionCount.newBuilder().setOpenCount(1).build()
          : delegate.getStreamCounts(streamType, logicVersion);
    }

    @Override
    public List<LogicManifest> listForeignLogic() {
      return delegate.listForeignLogic();
    }
  }

  private final ApplicationState state;
  private final Deployment current;
  private final RolloutRequest request;
  private final int featureLevel;
  private final SchemaCheck.Environment environment;
  private final Function<ByteString, ReleaseManifest> analyzer;
  private final Map<ByteString, ReleaseManifest> analyzedManifests = new HashMap<>();
  private final RampConverters rampConverters;
  private final List<String> violations = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  private PlanChecker(
      ApplicationState state,
      RolloutRequest request,
      int featureLevel,
      SchemaCheck.Environment environment,
      Function<ByteString, ReleaseManifest> analyzer) {
    this.analyzer = analyzer;
    this.state = state;
    this.request = request;
    this.featureLevel = featureLevel;
    current = state.getDeployment();
    rampConverters = new RampConverters(state, environment::getManifest);
    // Counting streams needs every partition, for which a rollback must not wait.
    this.environment =
        new AssumedStreams(
            environment,
            (type, version) ->
                !isRefusable(request) || canGainStreams(state.getDeployment(), type, version));
  }

  /**
   * Completes {@code plan}, or throws a {@link PinlogException} that lists what is sure to fail.
   *
   * @param generations every generation from 1, if {@code request} restores one of them or assigns
   *     suppliers
   * @param analyzer computes the manifest of a release again, with the fingerprints of this build
   */
  public static CheckedPlan checkPlan(
      ApplicationState state,
      RolloutRequest request,
      Plan plan,
      List<GenerationRecord> generations,
      int featureLevel,
      SchemaCheck.Environment environment,
      Function<ByteString, ReleaseManifest> analyzer) {
    return new PlanChecker(state, request, featureLevel, environment, analyzer)
        .completePlan(plan, generations);
  }

  private CheckedPlan completePlan(Plan plan, List<GenerationRecord> generations) {
    Deployment next = planDeployment(plan.deployment(), generations);
    SchemaRegistry registry = SchemaRegistry.loadRegistry(state, environment::getManifest);
    if (request.hasDeploy()) {
      violations.addAll(
          registry.findConflicts(
              environment.getManifest(request.getDeploy().getRelease()),
              environment.listForeignLogic()));
      checkTakeovers(next);
      checkProjections(next);
    } else if (request.hasRetirement()) {
      // The fence of a release without versions changes nothing, but must predict the removal.
      checkRetirement(
          next.equals(current)
              ? assignSuppliers(
                  current,
                  current,
                  current,
                  request,
                  createHandlerPlanner(current).listHandlers(current))
              : next);
    }
    for (PatchOptions.Replacement replacement : request.getPatch().getReplacementsList()) {
      violations.addAll(
          registry.findConflicts(
              environment.getManifest(replacement.getPatched()), environment.listForeignLogic()));
    }
    if (!next.equals(current)) {
      checkMessages(next);
    }
    ReleaseChecks.refuseViolations("is incompatible with the deployed schemas", violations);
    List<String> notes = new ArrayList<>(plan.notes());
    notes.addAll(SupplierNotes.describeChanges(current, next, environment::getManifest));
    PreferredHandlerPlanner handlers = createHandlerPlanner(next);
    notes.addAll(
        SupplierNotes.describePreferences(
            current, next, handlers.listHandlers(current), handlers.listHandlers(next)));
    notes.addAll(warnings);
    ApplicationState.Builder nextState = state.toBuilder();
    if (featureLevel >= FeatureLevels.SECOND_LEVEL && !next.equals(current)) {
      nextState.clearSchemas().addAllSchemas(registry.listSchemas());
      if (featureLevel >= FeatureLevels.THIRD_LEVEL) {
        nextState
            .clearRampBaselines()
            .addAllRampBaselines(rampConverters.planBaselines(request, next));
      }
    }
    return new CheckedPlan(
        nextState.build(), new Plan(next, plan.parentGeneration(), plan.changes(), notes));
  }

  /** Returns the generation that the request restores, or the current one. */
  private Deployment findBase(Deployment planned, List<GenerationRecord> generations) {
    long targetGeneration = request.getRollback().getToGeneration();
    if (targetGeneration > 0) {
      return replaceRetiredSuppliers(
          generations.get(Math.toIntExact(targetGeneration - 1)).getDeployment());
    }
    if (request.hasRollback()) {
      boolean onlyAborts = RolloutTransitions.isUncommitted(state) && planned.equals(current);
      if (onlyAborts || state.getParentGeneration() == 0) {
        return current;
      }
      RevertedReleases reverted = new RevertedReleases(generations);
      Deployment target = reverted.findUnrevertedDeployment(state.getParentGeneration());
      return reverted.replaceSuppliers(replaceRetiredSuppliers(target), state);
    }
    if (!request.hasShadowMismatch() || planned.equals(current)) {
      return current;
    }
    RevertedReleases reverted = RevertedReleases.assumeReversal(state, generations);
    return reverted.replaceSuppliers(
        planned.getCurrentRelease().equals(current.getCurrentRelease())
            ? current
            : replaceRetiredSuppliers(reverted.findUnrevertedDeployment(current.getGeneration())),
        state);
  }

  /** A release retires only when the current generation has its code from other releases. */
  private Deployment replaceRetiredSuppliers(Deployment base) {
    if (base.getGeneration() == current.getGeneration()) {
      return current;
    }
    Set<ByteString> retainedReleases = Deployments.getRetainedReleases(state);
    Deployment.Builder replaced = base.toBuilder().clearSuppliers();
    List<Supplier> replacements = new ArrayList<>();
    for (Supplier supplier : base.getSuppliersList()) {
      if (retainedReleases.contains(supplier.getRelease())) {
        replaced.addSuppliers(supplier);
      } else if (!request.getRollback().getPark()) {
        replacements.add(supplier.toBuilder().setRelease(current.getCurrentRelease()).build());
        current.getSuppliersList().stream()
            .filter(
                other ->
                    Suppliers.getCodeKind(other) == Suppliers.getCodeKind(supplier)
                        && other.getName().equals(supplier.getName()))
            .forEach(replacements::add);
      }
    }
    return replaced.addAllSuppliers(replacements).build();
  }

  private Set<Supplier> planPreferredHandlers(
      Deployment planned, Deployment base, List<GenerationRecord> generations) {
    PreferredHandlerPlanner planner = createHandlerPlanner(planned);
    if (request.hasDeploy()) {
      return planner.planDeploy(current, request.getDeploy());
    }
    if (request.hasShadowMismatch()) {
      return RollbackPlanner.findReversalTarget(state, generations)
          .map(target -> planner.listHandlers(target.getDeployment()))
          .orElseGet(
              () ->
                  planner.planWithoutReversals(
                      current, RevertedReleases.assumeReversal(state, generations)));
    }
    if (request.hasRollback() && request.getRollback().getToGeneration() == 0) {
      GenerationRecord target = generations.get(Math.toIntExact(state.getParentGeneration() - 1));
      return planner.planWithoutReversals(
          target.getDeployment(), new RevertedReleases(generations));
    }
    return planner.listHandlers(base);
  }

  private PreferredHandlerPlanner createHandlerPlanner(Deployment planned) {
    return new PreferredHandlerPlanner(
        planned,
        Deployments.getRetainedReleases(state)::contains,
        environment::getManifest,
        release -> analyzedManifests.computeIfAbsent(release, analyzer));
  }

  private Deployment planDeployment(Deployment planned, List<GenerationRecord> generations) {
    Deployment base = findBase(planned, generations);
    Set<Supplier> outdatedHandlers =
        request.hasAssignSuppliers() && featureLevel >= FeatureLevels.THIRD_LEVEL
            ? createHandlerPlanner(current).listOutdatedHandlers(generations)
            : Set.of();
    boolean lacksSuppliers = request.hasAssignSuppliers() && state.getSchemasCount() == 0;
    if (planned.equals(current)
        && base.equals(current)
        && !request.hasPatch()
        && !lacksSuppliers
        && outdatedHandlers.isEmpty()) {
      return current;
    }
    Set<Supplier> preferredHandlers = planPreferredHandlers(planned, base, generations);
    preferredHandlers.removeAll(outdatedHandlers);
    Deployment.Builder next =
        assignSuppliers(current, base, planned, request, preferredHandlers).toBuilder();
    boolean undoesDeploy =
        request.hasRollback()
            && request.getRollback().getToGeneration() == 0
            && !planned.equals(current);
    if (request.hasRetirement() || undoesDeploy) {
      return next.build();
    }
    // The suppliers can be a plan's only change, or undo its only change.
    return next.setGeneration(current.getGeneration()).build().equals(current)
        ? current
        : next.setGeneration(current.getGeneration() + 1).build();
  }

  private Deployment assignSuppliers(
      Deployment previous,
      Deployment base,
      Deployment planned,
      RolloutRequest cause,
      Set<Supplier> preferredHandlers) {
    // A coordinator of feature level 1 would copy suppliers into generations that they do not fit.
    if (featureLevel < FeatureLevels.SECOND_LEVEL) {
      return planned;
    }
    PreferredHandlerPlanner handlers = createHandlerPlanner(planned);
    Deployment.Builder next =
        SupplierPlanner.assignSuppliers(
                previous,
                base,
                planned,
                cause,
                preferredHandlers,
                cause.hasDeploy() ? handlers.listHandlers(previous) : Set.of(),
                rampConverters,
                environment::getManifest)
            .toBuilder()
            .clearPreferredHandlers()
            .clearPatchedProjectors()
            .addAllPatchedProjectors(
                PatchedProjectorPlanner.planReplacements(
                    previous,
                    base,
                    planned,
                    cause,
                    Deployments.getRetainedReleases(state)::contains,
                    environment::getManifest));
    // A node of feature level 2 would neither update these fields nor keep the JARs that they name.
    // Any of them in `previous` implies level 3.
    if (featureLevel < FeatureLevels.THIRD_LEVEL
        && removeThirdLevelFields(previous).equals(previous)) {
      return removeThirdLevelFields(next.build());
    } else if (!handlers.listHandlers(next.build()).equals(preferredHandlers)) {
      next.setPreferredHandlers(PreferredHandlers.newBuilder().addAllHandlers(preferredHandlers));
    }
    return next.build();
  }

  private static Deployment removeThirdLevelFields(Deployment deployment) {
    Deployment.Builder result =
        deployment.toBuilder()
            .clearSuspendedProjectors()
            .clearPreferredHandlers()
            .clearPatchedProjectors();
    result.getSuppliersBuilderList().forEach(Supplier.Builder::clearLogicVersions);
    result.clearProjectionChanges();
    deployment.getProjectionChangesList().stream()
        .filter(change -> change.getGeneration() > 0)
        .map(change -> change.toBuilder().clearEarlierFallbacks().clearRetentionGeneration())
        .forEach(result::addProjectionChanges);
    return result.build();
  }

  /** Histories and pending timers may hold any input that the deployed logic reads. */
  private void checkTakeovers(Deployment next) {
    ReleaseManifest release = environment.getManifest(request.getDeploy().getRelease());
    for (LogicManifest logic : release.getLogicList()) {
      String streamType = logic.getStreamType();
      int version = logic.getLogicVersion();
      VersionAssignment deployed = Deployments.findReplayAssignment(current, streamType, version);
      if (deployed == null
          || deployed.equals(Deployments.findAssignment(next, streamType, version))) {
        continue;
      }
      Set<SchemaKey> droppedInputs =
          SchemaKey.collectKeys(
              SchemaCheck.getLogic(
                      environment.getManifest(deployed.getRelease()), streamType, version)
                  .getEventsList());
      droppedInputs.removeAll(SchemaKey.collectKeys(logic.getEventsList()));
      for (SchemaKey input : droppedInputs) {
        violations.add(
            "%s version %d can no longer read %s. Keep the event, or add an upcaster."
                .formatted(streamType, version, input));
      }
    }
  }

  private void checkProjections(Deployment next) {
    for (ProjectionManifest projection : current.getProjectionsList()) {
      String name = projection.getName();
      Optional<ProjectionManifest> successor =
          next.getProjectionsList().stream()
              .filter(other -> other.getName().equals(name))
              .findAny();
      if (successor.filter(other -> Deployments.haveSameRows(other, projection)).isPresent()) {
        String storedShape = getRowShape(current, name);
        if (Shapes.hasFieldMismatch(storedShape, getRowShape(next, name))) {
          violations.add(
              "Projection %s cannot read its stored rows: expected the shape %s, found %s. Raise the projection's version."
                  .formatted(name, storedShape, getRowShape(next, name)));
        }
      } else if (successor.isPresent()) {
        checkProjectionChange(projection, successor.get());
      } else if (!request.getDeploy().getRemoveProjectionsList().contains(name)) {
        violations.add(
            "Projection %1$s is deployed, but missing from this release. Add it, or pass --remove-projection %1$s."
                .formatted(name));
      }
    }
  }

  /** Refuses the changes during which reads would not have the complete rows of one build. */
  private void checkProjectionChange(ProjectionManifest deployed, ProjectionManifest next) {
    String name = deployed.getName();
    boolean isKeyed = deployed.getJdbcSecret().isEmpty();
    if (isKeyed != next.getJdbcSecret().isEmpty()) {
      if (!request.getDeploy().getRemoveProjectionsList().contains(name)) {
        violations.add(
            "Projection %1$s moves between keyed rows and a database, so it would start again empty. Deploy it under a new name beside the old one, or pass --remove-projection %1$s."
                .formatted(name));
      }
    } else if (isKeyed && deployed.getVersion() == next.getVersion()) {
      // Partitions and readers tell keyed builds apart by their version.
      violations.add(
          "Projection %s changes its type from %s to %s: expected another version, found %d. Raise the projection's version."
              .formatted(name, deployed.getStreamType(), next.getStreamType(), next.getVersion()));
    }
  }

  private String getRowShape(Deployment deployment, String projectionName) {
    ReleaseManifest release =
        environment.getManifest(Suppliers.getProjectorRelease(deployment, projectionName));
    return SchemaCheck.findProjector(release, projectionName)
        .map(ProjectorManifest::getRowShape)
        .orElse("");
  }

  private void checkRetirement(Deployment next) {
    RetirementOptions options = request.getRetirement();
    if (options.getStep() == RetirementStep.RETIREMENT_CANCEL) {
      return;
    }
    for (Supplier supplier :
        Iterables.concat(next.getSuppliersList(), next.getSuspendedProjectorsList())) {
      if (supplier.getRelease().equals(options.getRelease())) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Release %s cannot be retired: it alone supplies %s. Deploy a release that has it first."
                .formatted(
                    SupplierNotes.formatRelease(options.getRelease()),
                    SupplierNotes.describeSupplier(supplier)));
      }
    }
    SupplierComparison comparison =
        new SupplierComparison(
            current,
            next,
            environment,
            release -> analyzedManifests.computeIfAbsent(release, analyzer));
    for (Supplier supplier : current.getSuppliersList()) {
      if (supplier.getRelease().equals(options.getRelease()) && comparison.changesCode(supplier)) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Release %s cannot be retired: the next supplier has other code for %s. Deploy a release that has it first."
                .formatted(
                    SupplierNotes.formatRelease(options.getRelease()),
                    SupplierNotes.describeSupplier(supplier)));
      }
    }
  }

  private void checkMessages(Deployment next) {
    Findings previousFindings = SchemaCheck.checkDeployment(current, environment);
    Findings findings = SchemaCheck.checkDeployment(next, environment);
    for (Finding finding : findings.listFindings()) {
      if (finding.isCertain()
          && isRefusable(request)
          && !previousFindings.containsFinding(finding)) {
        violations.add(finding.message());
      } else {
        warnings.add("Warning: " + finding.message());
      }
    }
    if (request.hasDeploy() && violations.isEmpty() && current.getGeneration() > 0) {
      checkFollowUp("a rollback", predictRollback(next), findings);
      if (DeployPlanner.isRamp(request.getDeploy())) {
        checkFollowUp("the full deploy", predictFullDeploy(next), findings);
      }
    }
  }

  private void checkFollowUp(String description, Deployment followUp, Findings reported) {
    for (Finding finding : SchemaCheck.checkDeployment(followUp, environment).listFindings()) {
      if (!reported.containsFinding(finding)) {
        warnings.add("Warning for %s: %s".formatted(description, finding.message()));
      }
    }
  }

  /** Returns the current generation, with the versions that {@code next} adds as withdrawn ones. */
  private Deployment predictRollback(Deployment next) {
    DeploymentEditor editor = new DeploymentEditor(current);
    ReleaseManifest release = environment.getManifest(request.getDeploy().getRelease());
    for (DeploymentEditor.VersionKey key : new DeploymentEditor(next).listVersions()) {
      if (!editor.containsVersion(key)) {
        editor.addVersion(key, release);
      }
    }
    RolloutRequest rollback =
        RolloutRequest.newBuilder().setRollback(RollbackOptions.getDefaultInstance()).build();
    Deployment planned = editor.buildPlan(0).deployment();
    return assignSuppliers(
        next, current, planned, rollback, createHandlerPlanner(planned).listHandlers(current));
  }

  private Deployment predictFullDeploy(Deployment next) {
    DeployOptions options = request.getDeploy().toBuilder().clearRampPercent().build();
    Plan plan =
        DeployPlanner.planDeploy(
            state.toBuilder().setDeployment(next).build(), options, environment::getManifest);
    return assignSuppliers(
        next,
        next,
        plan.deployment(),
        request,
        createHandlerPlanner(plan.deployment()).planDeploy(next, options));
  }

  private static boolean isRefusable(RolloutRequest request) {
    return request.hasDeploy()
        || request.hasPatch()
        || (request.hasRetirement()
            && request.getRetirement().getStep() != RetirementStep.RETIREMENT_CANCEL);
  }

  /** Returns whether the version is new, or gets new streams until the plan's handoff. */
  private static boolean canGainStreams(
      Deployment deployment, String streamType, int logicVersion) {
    StreamTypeDeployment type = Deployments.findStreamType(deployment, streamType);
    return type == null
        || logicVersion == type.getStartVersion()
        || logicVersion == type.getRampVersion()
        || Deployments.findReplayAssignment(deployment, streamType, logicVersion) == null;
  }
}
