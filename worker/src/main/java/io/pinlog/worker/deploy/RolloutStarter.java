package io.pinlog.worker.deploy;

import static io.pinlog.client.Futures.await;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.BlobRequest;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.PatchOptions;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.ShadowMismatch;
import io.pinlog.api.v1.VersionChange;
import io.pinlog.api.v1.VersionChangeKind;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.VersionCounts;
import io.pinlog.engine.check.Bindings;
import io.pinlog.worker.deploy.builds.BuildPlanner;
import io.pinlog.worker.deploy.plan.DeployPlanner;
import io.pinlog.worker.deploy.plan.DeployRecall;
import io.pinlog.worker.deploy.plan.EngineSelection;
import io.pinlog.worker.deploy.plan.Plan;
import io.pinlog.worker.deploy.plan.PlanChecker;
import io.pinlog.worker.deploy.plan.ProjectorBindings;
import io.pinlog.worker.deploy.plan.QueryChecks;
import io.pinlog.worker.deploy.plan.RetirementPlanner;
import io.pinlog.worker.deploy.plan.RollbackPlanner;
import io.pinlog.worker.deploy.plan.RolloutConditions;
import io.pinlog.worker.deploy.plan.RolloutTransitions;
import io.pinlog.worker.deploy.plan.Transition;
import io.pinlog.worker.deploy.plan.Withdrawals;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Gathers the inputs of a rollout's plan, and stores its start. Thread-safe; blocks. */
final class RolloutStarter {
  private static final int MAX_PREPARATION_COUNT = 64;

  private final WorkerEnvironment environment;
  private final RequestExecutor executor;
  private final ApplicationRepository repository;
  private final ManifestCatalog catalog;
  private final Cache<RolloutRequest, PatchPreparation> preparations;

  RolloutStarter(
      WorkerEnvironment environment,
      RequestExecutor executor,
      ApplicationRepository repository,
      ManifestCatalog catalog) {
    this.environment = environment;
    this.executor = executor;
    this.repository = repository;
    this.catalog = catalog;
    preparations =
        Caffeine.newBuilder()
            .maximumSize(MAX_PREPARATION_COUNT)
            .expireAfterAccess(Duration.ofMinutes(5))
            .ticker(environment::getNanoTime)
            .executor(Runnable::run)
            .build();
  }

  /**
   * Prepares a part of a rollout that has not started. Returns its progress, unless it can start.
   */
  Optional<Rollout> prepareRollout(RolloutRequest request) {
    if (!request.hasPatch() && !request.hasDeploy() && !request.hasUpgrade()) {
      return Optional.empty();
    }
    ApplicationState state = repository.readState(request.getApplication()).state();
    boolean needsRecall = DeployRecall.isRequired(state, request);
    if ((!needsRecall && !request.hasPatch())
        || (!request.getDryRun() && findRollout(state, request).isPresent())
        || state.getDeployment().getGeneration() == 0
        || readFeatureLevel(state) < FeatureLevels.FOURTH_LEVEL) {
      return Optional.empty();
    }
    Optional<Rollout> progress =
        needsRecall ? runPreparation(getRecallPreparation(state), request) : Optional.empty();
    return progress.isEmpty() && request.hasPatch()
        ? runPreparation(getPreparation(state, request), request)
        : progress;
  }

  private static Optional<Rollout> runPreparation(
      PatchPreparation preparation, RolloutRequest request) {
    int completedCount;
    try {
      completedCount = preparation.runSteps();
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      // The plan repeats that step, and stores its refusal.
      return Optional.empty();
    }
    Rollout.Builder progress =
        Rollout.newBuilder().setRequest(request).setPhase(RolloutPhase.ROLLOUT_PREPARING);
    progress
        .getPreparationBuilder()
        .setScannedCount(completedCount)
        .setEstimatedScanCount(preparation.getStepCount());
    return completedCount < preparation.getStepCount()
        ? Optional.of(progress.build())
        : Optional.empty();
  }

  /** All requests of an application share it. */
  private PatchPreparation getRecallPreparation(ApplicationState state) {
    String application = state.getDeployment().getApplication();
    return preparations.get(
        RolloutRequest.newBuilder().setApplication(application).build(),
        _ ->
            new PatchPreparation(
                DeployRecall.listReleases(state, repository.listGenerations(application)).stream()
                    .distinct()
                    .<Runnable>map(release -> () -> catalog.prepareRecall(release))
                    .toList(),
                environment::getNanoTime));
  }

  private PatchPreparation getPreparation(ApplicationState state, RolloutRequest request) {
    return preparations.get(
        request,
        _ -> new PatchPreparation(listPreparationSteps(state, request), environment::getNanoTime));
  }

  private List<Runnable> listPreparationSteps(ApplicationState state, RolloutRequest request) {
    List<Runnable> steps = new ArrayList<>();
    Set<ByteString> skippedReleases = Deployments.getReferencedReleases(state.getDeployment());
    for (PatchOptions.Replacement replacement : request.getPatch().getReplacementsList()) {
      skippedReleases.remove(replacement.getOriginal());
      steps.add(
          () -> {
            catalog.prepareReplacement(replacement);
            if (!request.getDryRun()) {
              storeRelease(replacement.getPatched());
            }
          });
    }
    skippedReleases.forEach(release -> steps.add(() -> catalog.getLibraryHashes(release)));
    return steps;
  }

  private Optional<Rollout> findRollout(ApplicationState state, RolloutRequest request) {
    return state.getRollout().getRequest().getRequestId().equals(request.getRequestId())
        ? Optional.of(state.getRollout())
        : repository.findFinishedRollout(request);
  }

  /** Returns the stored rollout of {@code request}, after starting it if there is none. */
  Rollout findOrStartRollout(RolloutRequest request) {
    while (true) {
      ApplicationRepository.StoredState stored = repository.readState(request.getApplication());
      Optional<Rollout> existing = findRollout(stored.state(), request);
      if (existing.isPresent()) {
        return existing.get();
      }
      if (request.hasShadowMismatch()
          && readFeatureLevel(stored.state()) < FeatureLevels.FOURTH_LEVEL) {
        deferReversal(stored, request.getShadowMismatch());
      }
      Transition transition = planStart(stored.state(), request);
      transition.finishedRollouts().stream()
          .filter(rollout -> rollout.hasFailure() && rollout.getRequest().equals(request))
          .filter(_ -> !request.hasShadowMismatch())
          .forEach(
              refused ->
                  repository.checkRefusalCount(request.getApplication(), refused.getFailure()));
      // Whether or not this write succeeds, the next iteration finds the request's current state.
      repository.writeTransition(stored, transition);
    }
  }

  /**
   * Notes a mismatch for {@link #findUpgradeRequest}, and throws. It stores no outcome, because a
   * coordinator of release 0.3.0 can still act on the same request ID.
   */
  private void deferReversal(ApplicationRepository.StoredState stored, ShadowMismatch mismatch) {
    ApplicationState state = stored.state();
    if (mismatch.getGeneration() > state.getDeferredMismatchGeneration()
        && !repository.writeTransition(
            stored,
            new Transition(
                state.toBuilder().setDeferredMismatchGeneration(mismatch.getGeneration()).build(),
                List.of(),
                null))) {
      throw new PinlogException(ErrorCode.UNAVAILABLE, "The application's state has changed");
    }
    FeatureLevels.requireFourthLevel(FeatureLevels.THIRD_LEVEL, "The reversal of a takeover");
  }

  /** Returns the next request that a state from below feature level 4 needs at that level. */
  Optional<RolloutRequest> findUpgradeRequest(ApplicationState state) {
    RolloutRequest.Builder request =
        RolloutRequest.newBuilder()
            .setApplication(state.getDeployment().getApplication())
            .setRequestId("upgrade-" + environment.createUniqueId());
    ShadowMismatch mismatch =
        ShadowMismatch.newBuilder()
            .setGeneration(state.getDeferredMismatchGeneration())
            .setDescription("reported before the cluster's upgrade was finalized")
            .build();
    if (RollbackPlanner.isCurrentMismatch(state, mismatch)) {
      return Optional.of(request.setShadowMismatch(mismatch).build());
    }
    return state.getDeployment().getGeneration() == 0 || state.getDeployment().hasBindingTable()
        ? Optional.empty()
        : Optional.of(request.setUpgrade(Empty.getDefaultInstance()).build());
  }

  /** Returns the transition that starts or refuses {@code request}. */
  Transition planStart(ApplicationState state, RolloutRequest request) {
    int featureLevel = readFeatureLevel(state);
    try {
      FeatureLevels.requireFourthLevel(featureLevel, "A rollout");
      Supplier<List<GenerationRecord>> generations =
          () -> repository.listGenerations(request.getApplication());
      RolloutConditions.checkRollback(state, request, generations);
      PlanChecker.CheckedPlan checked = createCheckedPlan(state, request);
      Plan plan = planBuilds(state, request, checked.plan());
      if ((request.hasRollback() || request.hasShadowMismatch())
          && readActiveLevel() >= FeatureLevels.FIFTH_LEVEL) {
        plan = Withdrawals.recordWithdrawals(state, request, generations, plan);
      }
      if (QueryChecks.hasTakeover(plan) && readActiveLevel() >= FeatureLevels.FIFTH_LEVEL) {
        plan = QueryChecks.enableGenerationOrder(plan);
      }
      if (plan.deployment().getBindingTable().getUnboundConvertersCount() > 0
          && readActiveLevel() < FeatureLevels.FIFTH_LEVEL) {
        plan =
            new Plan(
                Bindings.clearUnboundConverters(plan.deployment()),
                plan.parentGeneration(),
                plan.changes(),
                plan.notes());
      }
      RolloutConditions.checkPlan(state, request, plan, generations);
      Transition transition =
          RolloutTransitions.startRollout(checked.state(), request, plan, environment.getTimeMs());
      if (request.hasDeploy() && !request.getDryRun()) {
        storeRelease(request.getDeploy().getRelease());
      }
      return transition;
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      return RolloutTransitions.refuseRequest(
          state, request, e.getFailure(), environment.getTimeMs());
    }
  }

  private Plan planBuilds(ApplicationState state, RolloutRequest request, Plan plan) {
    if (!plan.deployment().hasBindingTable()) {
      return plan;
    }
    Deployment current = state.getDeployment();
    Plan built =
        BuildPlanner.planBuilds(new BuildEnvironment(executor, catalog), current, request, plan);
    Deployment bound =
        ProjectorBindings.bindAdoptedBuilds(current, built.deployment(), catalog::getManifest);
    return new Plan(
        ProjectorBindings.pruneProjectors(bound),
        built.parentGeneration(),
        built.changes(),
        built.notes());
  }

  /** A client may have uploaded the JAR to one node only, and every history will depend on it. */
  private void storeRelease(ByteString release) {
    await(
        executor.execute(
            Request.newBuilder()
                .setBlob(
                    BlobRequest.newBuilder()
                        .setRelease(release)
                        .setReplicate(Empty.getDefaultInstance()))
                .build()));
    repository.storeManifest(catalog.getManifest(release));
  }

  private PlanChecker.CheckedPlan createCheckedPlan(
      ApplicationState state, RolloutRequest request) {
    catalog.prefetchManifests(state.getDeployment());
    List<GenerationRecord> generations =
        request.hasRollback()
                || request.hasShadowMismatch()
                || request.hasRetirement()
                || request.getDeploy().getBindsCount() > 0
                || DeployRecall.isRequired(state, request)
                || !state.getDeployment().hasBindingTable()
            ? repository.listGenerations(request.getApplication())
            : List.of();
    Plan plan = createPlan(state, request, generations);
    return PlanChecker.checkPlan(
        state,
        request,
        plan,
        generations,
        new CheckEnvironment(request.getApplication(), executor, repository, catalog),
        catalog::analyzeRelease);
  }

  /** The cached map may lag, but a state has a table only once the level has been raised. */
  int readFeatureLevel(ApplicationState state) {
    return state.getDeployment().hasBindingTable() ? FeatureLevels.FOURTH_LEVEL : readActiveLevel();
  }

  int readActiveLevel() {
    return FeatureLevels.getActiveLevel(await(new ClusterClient(executor).getClusterMap()));
  }

  private Plan createPlan(
      ApplicationState state, RolloutRequest request, List<GenerationRecord> generations) {
    String application = request.getApplication();
    if (!request.hasDeploy() && state.getDeployment().getGeneration() == 0) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND, "Application " + application + " is not deployed");
    }
    EngineSelection engines =
        new EngineSelection(
            state.getDeployment(),
            request.hasDeploy() || request.hasPatch()
                ? readActiveLevel()
                : FeatureLevels.FOURTH_LEVEL);
    if (request.hasPatch()) {
      getPreparation(state, request).runRemainingSteps();
    }
    List<String> warnings = catalog.checkDeterminism(request, engines);
    return switch (request.getOperationCase()) {
      case DEPLOY -> {
        Plan plan = DeployPlanner.planDeploy(state, request.getDeploy(), catalog::getManifest);
        // Refuses another application's names before any replay. Only the commit reserves names.
        repository.createReservations(plan.deployment());
        yield new Plan(
            engines.assignVersions(plan.deployment()),
            plan.parentGeneration(),
            plan.changes(),
            Stream.concat(plan.notes().stream(), warnings.stream()).toList());
      }
      case PATCH -> DeployPlanner.planPatch(state, request.getPatch(), catalog::getManifest);
      case ROLLBACK ->
          RollbackPlanner.planRollback(
              state, request.getRollback(), generations, catalog::getManifest);
      case SHADOW_MISMATCH ->
          RollbackPlanner.planReversal(
              state, request.getShadowMismatch(), generations, catalog::getManifest);
      case RETIREMENT ->
          RetirementPlanner.planRetirement(
              state,
              request.getRetirement(),
              generations,
              new StoredVersionUsage(executor, repository));
      case FINALIZE_TAKEOVER ->
          RollbackPlanner.planShadowWithdrawal(
                  state, repository.listGenerations(application), catalog::getManifest)
              .orElseGet(() -> DeployPlanner.planFinalization(state));
      case UPGRADE -> RollbackPlanner.planUpgrade(state, generations);
      case STOP_PREVIOUS_RELEASE ->
          DeployPlanner.planStopOfPreviousRelease(state, request.getStopPreviousRelease());
      case CHANGE_BUILD -> DeployPlanner.planNoChange(state);
      case OPERATION_NOT_SET ->
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT, "The rollout request has no known operation");
    };
  }

  /** Returns {@code rollout} with the number of open streams on each changed version. */
  Rollout countOpenStreams(Rollout rollout) {
    return affectsStreams(rollout)
        ? addOpenCounts(rollout, await(VersionCounts.fetchCounts(executor)))
        : rollout;
  }

  static boolean affectsStreams(Rollout rollout) {
    return rollout.getChangesList().stream()
        .anyMatch(change -> change.getKind() != VersionChangeKind.VERSION_ADDED);
  }

  static Rollout addOpenCounts(Rollout rollout, VersionCounts counts) {
    Rollout.Builder counted = rollout.toBuilder();
    for (VersionChange.Builder change : counted.getChangesBuilderList()) {
      change.setOpenStreamCount(
          counts.getCount(change.getStreamType(), change.getLogicVersion()).getOpenCount());
    }
    return counted.build();
  }
}
