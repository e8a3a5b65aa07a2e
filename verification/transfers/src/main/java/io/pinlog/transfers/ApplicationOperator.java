package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.DeployRequest;
import io.pinlog.api.v1.DeployResponse;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionChange;
import io.pinlog.api.v1.VersionChangeKind;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.internal.JobPoller;
import io.pinlog.transfers.AccountRelease.Variant;
import java.util.List;
import java.util.random.RandomGenerator;

/** Runs the rollouts and migrations of one application, one at a time. Not thread-safe. */
final class ApplicationOperator {
  final String application;
  private final RunContext context;
  private final TransferEnvironment environment;
  private final RequestExecutor executor;
  private final RollbackChecker rollbacks;
  private boolean hasRequestedFaultyRelease;

  ApplicationOperator(RunContext context, RequestExecutor executor, String application) {
    this.context = context;
    this.executor = executor;
    this.application = application;
    environment = context.environment;
    rollbacks = new RollbackChecker(context);
  }

  void deployFirstRelease() {
    deployRelease(1, Variant.ORIGINAL, DeployOptions.newBuilder());
  }

  /** Deploys a release that has no account logic, and finalizes its takeover. Neither may fail. */
  void deployOtherRelease(ByteString release) {
    requireCompletion(
        runRollout(
            "deploy",
            RolloutRequest.newBuilder()
                .setDeploy(DeployOptions.newBuilder().setRelease(release).setTakeover(true))));
    awaitFinalization();
  }

  void awaitFinalization() {
    Rollout finalization = finalizeTakeover();
    // After a clock jump, the automatic finalization can start first.
    while (isAnotherRolloutRunning(finalization.getFailure())) {
      environment.sleepFor(500);
      finalization = finalizeTakeover();
    }
    requireCompletion(finalization);
  }

  void runRandomOperation(RandomGenerator random) {
    ApplicationState state = readState();
    StreamTypeDeployment type = state.getDeployment().getStreamTypes(0);
    int servedVersion = RunContext.drawElement(random, type.getVersionsList()).getLogicVersion();
    int percentile = random.nextInt(100);
    if (percentile < 30 && type.getStartVersion() < AccountRelease.MAX_VERSION) {
      DeployOptions.Builder options = DeployOptions.newBuilder();
      if (random.nextBoolean()) {
        options.setRampPercent(RunContext.drawElement(random, List.of(0, 30, 70)));
      }
      int version =
          random.nextInt(4) == 0 ? AccountRelease.MAX_VERSION : type.getStartVersion() + 1;
      deployRelease(version, random.nextInt(5) == 0 ? Variant.THROWING : Variant.ORIGINAL, options);
    } else if (percentile < 45) {
      deployRelease(
          servedVersion,
          RunContext.drawElement(random, List.of(Variant.values())),
          DeployOptions.newBuilder());
    } else if (percentile < 53) {
      finalizeTakeover();
    } else if (percentile < 63) {
      migrateAccounts(type.getVersionsList().getLast().getLogicVersion());
    } else if (percentile < 78) {
      deployOverpayingRelease(
          random, random.nextBoolean() ? type.getStartVersion() : servedVersion);
    } else {
      rollBack(
          RollbackOptions.newBuilder()
              .setPark(random.nextInt(5) == 0)
              .setToGeneration(
                  random.nextInt(4) == 0
                      ? 1 + random.nextLong(state.getDeployment().getGeneration())
                      : 0));
    }
  }

  /** Serves every version, without a shadow and by a release that does not throw. */
  void repairDeployment() {
    // Rollouts that other operators requested before a backup may have left one.
    hasRequestedFaultyRelease = true;
    ApplicationState state = readState();
    if (state.getTakeoverGeneration() != 0 && finalizeTakeover().hasFailure()) {
      rollBack(RollbackOptions.newBuilder().setToGeneration(state.getTakeoverGeneration() - 1));
    }
    // Undoing a takeover can leave the deferred finalization of a faulty one.
    while (Deployments.hasDeferredFinalization(readState().getDeployment())
        && finalizeTakeover().hasFailure()) {
      rollBack(RollbackOptions.newBuilder().setToGeneration(readState().getParentGeneration()));
    }
    for (int version = 1; version <= AccountRelease.MAX_VERSION; version++) {
      VersionAssignment assignment =
          Deployments.findReplayAssignment(readState().getDeployment(), application, version);
      Variant variant =
          assignment == null
              ? Variant.ORIGINAL
              : context.releases.getRelease(assignment.getRelease()).variant();
      requireCompletion(
          deployRelease(
              version,
              variant == Variant.THROWING ? Variant.ORIGINAL : variant,
              DeployOptions.newBuilder()));
      requireCompletion(finalizeTakeover());
    }
  }

  ApplicationState readState() {
    return callCoordinator(
            DeployRequest.newBuilder().setListApplications(Empty.getDefaultInstance()))
        .getApplications()
        .getApplicationsList()
        .stream()
        .filter(state -> state.getDeployment().getApplication().equals(application))
        .findAny()
        .orElseThrow();
  }

  void checkRollbacks(Ledger ledger) {
    rollbacks.checkGenerations(listGenerations(), readState().getDeployment(), ledger);
  }

  List<GenerationRecord> listGenerations() {
    return callCoordinator(DeployRequest.newBuilder().setListGenerations(application))
        .getGenerations()
        .getGenerationsList();
  }

  /** A stream may refuse, for example while the target cannot finish its effect. */
  void migrateAccounts(int targetVersion) {
    if (targetVersion == 1) {
      return;
    }
    JobRequest.Builder job = JobRequest.newBuilder().setJobId(context.createRequestId(application));
    job.getMigrationBuilder()
        .setStreamType(application)
        // Every release stores its unit beside the balance, so each reads the others' states.
        .addAllAcceptedSourceReleases(context.releases.listAccountHashes())
        .setMinSourceVersion(1)
        .setMaxSourceVersion(targetVersion - 1)
        .setTargetVersion(targetVersion);
    JobPoller poller =
        new JobPoller(
            executor,
            job.build(),
            context.retryRequest(() -> await(new ClusterClient(executor).listPartitions())));
    environment.writeTrace(() -> application + " migrates to version " + targetVersion);
    try {
      JobProgress progress;
      do {
        progress = context.retryRequest(poller::pollPartitions);
      } while (!progress.getFinished());
    } catch (PinlogException e) {
      // An automatic rollback can suspend the target.
      context.checkFailure(job, e.getFailure(), e.getCode() == ErrorCode.UNKNOWN_VERSION);
    }
  }

  /**
   * Migrates every account under a finalized, harmless takeover, and rolls that takeover back. From
   * an odd generation, it also takes the previous version over, so that the migrations of that
   * version store another unit than the restored releases compute.
   */
  void migrateUnderWithdrawnRelease() {
    int version = AccountRelease.MAX_VERSION;
    long generation = readState().getDeployment().getGeneration();
    boolean replacesSource = generation % 2 == 1 && tryFinalizedTakeover(version - 1);
    if (tryFinalizedTakeover(version)) {
      migrateAccounts(version);
      rollBack(RollbackOptions.newBuilder().setToGeneration(replacesSource ? generation : 0));
    }
  }

  private boolean tryFinalizedTakeover(int version) {
    VersionAssignment assignment =
        requireNonNull(
            Deployments.findAssignment(readState().getDeployment(), application, version));
    Variant variant = context.releases.getRelease(assignment.getRelease()).variant();
    Variant otherVariant = variant == Variant.ORIGINAL ? Variant.REFACTORED : Variant.ORIGINAL;
    return !deployRelease(version, otherVariant, DeployOptions.newBuilder()).hasFailure()
        && !finalizeTakeover().hasFailure();
  }

  /** The fault shows either under the shadow, or only after the takeover is finalized. */
  private void deployOverpayingRelease(RandomGenerator random, int version) {
    if (deployRelease(version, Variant.OVERPAYING, DeployOptions.newBuilder()).hasFailure()) {
      return;
    }
    boolean finalized = random.nextInt(3) > 0 && !finalizeTakeover().hasFailure();
    context.withdrawingVersions.add(new RunContext.LogicVersion(application, version));
    environment.sleepFor(random.nextLong(3_000));
    if (finalized) {
      environment.countPath(TransferPath.FAULTY_TAKEOVER_FINALIZED);
      rollBack(RollbackOptions.newBuilder());
    }
  }

  private Rollout deployRelease(int version, Variant variant, DeployOptions.Builder options) {
    AccountRelease release = context.releases.getRelease(application, version, variant);
    hasRequestedFaultyRelease |= variant.isFaulty();
    Rollout rollout =
        runRollout(
            "deploy "
                + release
                + (options.hasRampPercent() ? ", ramp " + options.getRampPercent() : ""),
            RolloutRequest.newBuilder()
                .setDeploy(options.setRelease(release.id()).setTakeover(true)));
    if (rollout.hasFailure()) {
      checkRefusal(rollout);
    } else {
      context.latestVersions.merge(application, version, Math::max);
      if (options.hasRampPercent()) {
        environment.countPath(TransferPath.RAMP_STARTED);
      }
    }
    return rollout;
  }

  private Rollout finalizeTakeover() {
    Rollout rollout =
        runRollout(
            "finalize",
            RolloutRequest.newBuilder().setFinalizeTakeover(Empty.getDefaultInstance()));
    if (rollout.hasFailure()) {
      checkRefusal(rollout);
    }
    return rollout;
  }

  /** Only a faulty release causes a mismatch. An automatic rollback or finalization conflicts. */
  private void checkRefusal(Rollout rollout) {
    ErrorCode code = rollout.getFailure().getCode();
    environment.countPath(TransferPath.FAULTY_TAKEOVER_REFUSED);
    context.checkFailure(
        rollout.getRequest(),
        rollout.getFailure(),
        isAnotherRolloutRunning(rollout.getFailure())
            || (hasRequestedFaultyRelease
                && (code == ErrorCode.DIGEST_MISMATCH || code == ErrorCode.LOGIC_FAILED)));
  }

  static boolean isAnotherRolloutRunning(Failure failure) {
    return failure.getCode() == ErrorCode.CONFLICT
        && failure.getMessage().contains("is rolling out generation");
  }

  private void requireCompletion(Rollout rollout) {
    if (rollout.hasFailure()) {
      context.checkFailure("the repair " + rollout.getRequest(), rollout.getFailure(), false);
    }
  }

  private void rollBack(RollbackOptions.Builder options) {
    ApplicationState before = readState();
    if (options.getToGeneration() == 0 && !before.hasRollout()) {
      options.setUndoGeneration(before.getParentGeneration() + 1);
    }
    Rollout rollout =
        runRollout(
            "roll back to " + options.getToGeneration() + (options.getPark() ? ", park" : ""),
            RolloutRequest.newBuilder().setRollback(options));
    ApplicationState after = readState();
    boolean hasNoTarget = options.getToGeneration() == 0 && after.getParentGeneration() == 0;
    boolean overlapsAutomaticRollback = before.hasRollout() || !after.equals(before);
    environment.checkCondition(
        TransferInvariant.ROLLBACK_COMPLETES,
        !rollout.hasFailure()
            || (rollout.getFailure().getCode() == ErrorCode.CONFLICT
                && (hasNoTarget || overlapsAutomaticRollback)),
        () -> rollout.getRequest().getRequestId() + " failed: " + rollout.getFailure());
    rollbacks.recordDeployment(after.getDeployment());
  }

  Rollout runRollout(String description, RolloutRequest.Builder request) {
    request.setApplication(application).setRequestId(context.createRequestId(application));
    // The operator deploys variants in any order, and means each of them.
    if (request.hasDeploy()) {
      // Every release stores its unit beside the balance, so each reads the others' resets. The
      // view has neither field.
      request.addAllAcceptedFields(List.of("units", "unitsPerCent"));
      request
          .getDeployBuilder()
          .addBinds("all=" + Hashes.formatHex(request.getDeploy().getRelease()));
    } else if (request.getRollback().getToGeneration() != 0) {
      request.getRollbackBuilder().setKeep(!request.getRollback().getPark());
    }
    long startSequence = context.sequence.incrementAndGet();
    Rollout rollout = awaitRollout(request.build());
    rollbacks.recordRollout(rollout, startSequence, context.sequence.incrementAndGet());
    List<VersionChangeKind> changes =
        rollout.getChangesList().stream().map(VersionChange::getKind).toList();
    environment.writeTrace(
        () ->
            "%s: %s: generation %d, %s"
                .formatted(
                    request.getRequestId(),
                    description,
                    rollout.getGeneration(),
                    rollout.hasFailure() ? rollout.getFailure().getMessage() : changes));
    if (!rollout.hasFailure() && changes.contains(VersionChangeKind.VERSION_TAKEN_OVER)) {
      environment.countPath(TransferPath.TAKEOVER_COMPLETED);
    }
    if (!rollout.hasFailure() && changes.contains(VersionChangeKind.VERSION_SUSPENDED)) {
      environment.countPath(TransferPath.VERSION_SUSPENDED);
    }
    return rollout;
  }

  private Rollout awaitRollout(RolloutRequest request) {
    return context.retryRequest(
        () -> {
          Rollout rollout =
              callCoordinator(DeployRequest.newBuilder().setRollout(request)).getRollout();
          if (!rollout.hasFailure() && rollout.getPhase() != RolloutPhase.ROLLOUT_COMPLETED) {
            throw new PinlogException(
                ErrorCode.UNAVAILABLE,
                "Rollout " + request.getRequestId() + " is in " + rollout.getPhase());
          }
          return rollout;
        });
  }

  private DeployResponse callCoordinator(DeployRequest.Builder deploy) {
    Request request =
        Request.newBuilder().setGroupId(Protocol.METADATA_GROUP_ID).setDeploy(deploy).build();
    return context.retryRequest(() -> await(executor.execute(request))).getDeploy();
  }
}
