package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.PatchOptions;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectorManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RetirementStep;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.engine.check.Findings;
import io.pinlog.engine.check.Findings.Finding;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.engine.check.SchemaCheck;
import io.pinlog.engine.check.SchemaKey;
import io.pinlog.engine.check.SchemaRegistry;
import io.pinlog.engine.check.Shapes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * The last step of every plan: binds its code, and checks its compatibility. It refuses only what
 * the plan itself introduces, so an old incompatibility never blocks a fix, and it never refuses a
 * rollback.
 */
public final class PlanChecker {
  /** A checked plan, and the state from which it starts, with updated registries. */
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

    @Override
    public List<Deployment> listForeignDeployments() {
      return delegate.listForeignDeployments();
    }
  }

  private final ApplicationState state;
  private final Deployment current;
  private final RolloutRequest request;
  private final SchemaCheck.Environment environment;
  private final ReleaseCode code;
  private final BindingPlanner bindings;
  private final List<String> violations = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  private PlanChecker(
      ApplicationState state,
      RolloutRequest request,
      List<GenerationRecord> generations,
      SchemaCheck.Environment environment,
      Function<ByteString, ReleaseManifest> analyzer) {
    this.state = state;
    this.request = request;
    code = new ReleaseCode(environment::getManifest, analyzer, environment::getLibraryHashes);
    bindings = new BindingPlanner(state, request, generations, code);
    current = bindings.getCurrentDeployment();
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
   * @param generations every generation from 1, if {@code request} restores one of them, {@link
   *     DeployRecall recalls} them or is a deploy with flags that bind, or the deployment has no
   *     binding table
   * @param analyzer computes the manifest of a release again, with the fingerprints of this build
   */
  public static CheckedPlan checkPlan(
      ApplicationState state,
      RolloutRequest request,
      Plan plan,
      List<GenerationRecord> generations,
      SchemaCheck.Environment environment,
      Function<ByteString, ReleaseManifest> analyzer) {
    // Even a conversion would replace the rollout that these must leave alone, or only abort.
    boolean changesNothing =
        plan.deployment().equals(state.getDeployment())
            && (request.hasShadowMismatch()
                || (request.hasRollback()
                    && request.getRollback().getToGeneration() == 0
                    && RolloutTransitions.isAbortable(state)));
    return changesNothing
        ? new CheckedPlan(state, plan)
        : new PlanChecker(state, request, generations, environment, analyzer).completePlan(plan);
  }

  private CheckedPlan completePlan(Plan plan) {
    if (request.hasPatch()) {
      PatchCoverage.checkCoverage(state.getDeployment(), request.getPatch(), code);
    }
    Deployment next = planDeployment(plan.deployment());
    SchemaRegistry registry = SchemaRegistry.loadRegistry(state, environment::getManifest);
    if (request.hasDeploy()) {
      violations.addAll(
          registry.findConflicts(
              environment.getManifest(request.getDeploy().getRelease()),
              environment.listForeignLogic()));
      checkTakeovers(next);
      checkProjections(next);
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
    notes.addAll(BindingNotes.describeProjections(current, next));
    if (request.hasDeploy()) {
      notes.addAll(BindingNotes.describeCode(current, next, code));
    } else if (request.hasRollback() || request.hasShadowMismatch()) {
      notes.addAll(UnboundConverters.describeUnbindings(current, next));
    }
    bindings.listWarnings().stream().distinct().forEach(notes::add);
    notes.addAll(warnings);
    ApplicationState.Builder nextState =
        state.toBuilder()
            .clearPlannedCodeHistories()
            .addAllPlannedCodeHistories(bindings.listHistories());
    if (!next.equals(current)) {
      nextState.clearSchemas().addAllSchemas(registry.listSchemas());
    }
    return new CheckedPlan(
        nextState.build(), new Plan(next, plan.parentGeneration(), plan.changes(), notes));
  }

  private Deployment planDeployment(Deployment planned) {
    Deployment stored = state.getDeployment();
    Deployment next =
        UnboundConverters.recordConverters(
            current, ProjectorBindings.pruneProjectors(bindings.planBindings(planned)), code);
    // Only a commit retires a release, or moves on to the next target of a rollback.
    boolean needsCommit =
        (request.hasRetirement() && planned.getGeneration() > stored.getGeneration())
            || (request.hasRollback() && request.getRollback().getToGeneration() == 0);
    // The table can be a plan's only change, or undo its only change.
    return !needsCommit
            && next.toBuilder().setGeneration(stored.getGeneration()).build().equals(stored)
        ? stored
        : next.toBuilder().setGeneration(stored.getGeneration() + 1).build();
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
    return ProjectorBindings.findMainProjector(deployment, projectionName, code)
        .flatMap(release -> SchemaCheck.findProjector(code.getManifest(release), projectionName))
        .map(ProjectorManifest::getRowShape)
        .orElse("");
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
      checkFollowUp("a rollback", bindings.predictRollback(next), findings);
      if (DeployPlanner.isRamp(request.getDeploy())) {
        checkFollowUp("the full deploy", bindings.predictFullDeploy(next), findings);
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
