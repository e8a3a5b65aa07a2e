package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Failures;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.PatchOptions;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RetirementOptions;
import io.pinlog.api.v1.RetirementStep;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.ShadowMismatch;
import io.pinlog.api.v1.StreamFailure;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.api.v1.WithdrawnWriter;
import io.pinlog.engine.check.SchemaCheck;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** One application's metadata, changed through the production planners and transitions. */
final class ApplicationModel implements SchemaCheck.Environment {
  static final String TYPE = "claim";
  static final JobProgress SUCCESS = JobProgress.newBuilder().setFinished(true).build();
  static final JobProgress MISMATCH =
      JobProgress.newBuilder()
          .setFailureCount(1)
          .addFailures(
              StreamFailure.newBuilder()
                  .setFailure(
                      Failures.createFailure(ErrorCode.DIGEST_MISMATCH, "Stream claim/7 differs")))
          .build();

  final Map<ByteString, ReleaseManifest> manifests = new HashMap<>();
  final Map<ByteString, ReleaseManifest> analyzedManifests = new HashMap<>();
  final List<GenerationRecord> generations = new ArrayList<>();
  final List<Rollout> finishedRollouts = new ArrayList<>();
  ApplicationState state = RolloutTransitions.createInitialState("freight");
  final List<LogicManifest> foreignLogic = new ArrayList<>();
  final List<Deployment> foreignDeployments = new ArrayList<>();
  int openCountPerVersion = 1;
  int featureLevel = FeatureLevels.FIFTH_LEVEL;
  long timeMs;
  private int requestCount;

  /** Defines a release with one logic version for each key of {@code fingerprints}. */
  static ReleaseManifest.Builder createRelease(String name, Map<Integer, String> fingerprints) {
    ReleaseManifest.Builder release =
        ReleaseManifest.newBuilder()
            .setApplication("freight")
            .setRelease(ByteString.copyFromUtf8(name));
    new TreeMap<>(fingerprints)
        .forEach(
            (version, fingerprint) ->
                release
                    .addLogicBuilder()
                    .setStreamType(TYPE)
                    .setLogicVersion(version)
                    .setFingerprint(ByteString.copyFromUtf8(fingerprint)));
    return release;
  }

  ApplicationModel startDeploy(ReleaseManifest.Builder release, DeployOptions.Builder options) {
    manifests.put(release.getRelease(), release.build());
    DeployOptions deploy = options.setRelease(release.getRelease()).build();
    return startRollout(
        RolloutRequest.newBuilder().setDeploy(deploy),
        DeployPlanner.planDeploy(state, deploy, manifests::get));
  }

  ApplicationModel startDeploy(ReleaseManifest.Builder release) {
    return startDeploy(release, DeployOptions.newBuilder());
  }

  ApplicationModel startTakeover(ReleaseManifest.Builder release) {
    return startDeploy(release, DeployOptions.newBuilder().setTakeover(true));
  }

  ApplicationModel startTakeover(ReleaseManifest.Builder release, List<String> acceptedFields) {
    manifests.put(release.getRelease(), release.build());
    DeployOptions deploy =
        DeployOptions.newBuilder().setTakeover(true).setRelease(release.getRelease()).build();
    return startRollout(
        RolloutRequest.newBuilder().setDeploy(deploy).addAllAcceptedFields(acceptedFields),
        DeployPlanner.planDeploy(state, deploy, manifests::get));
  }

  ApplicationModel startRollback(long generation, boolean park) {
    return startRollback(
        RollbackOptions.newBuilder()
            .setToGeneration(generation)
            .setPark(park)
            .setKeep(generation != 0 && !park)
            .build());
  }

  ApplicationModel startRollback(RollbackOptions options) {
    return startRollout(
        RolloutRequest.newBuilder().setRollback(options),
        RollbackPlanner.planRollback(state, options, generations, manifests::get));
  }

  ApplicationModel startPatch(ByteString original, String patchedName) {
    return startPatch(Map.of(original, ByteString.copyFromUtf8(patchedName)));
  }

  ApplicationModel startPatch(Map<ByteString, ByteString> replacements) {
    PatchOptions.Builder options = PatchOptions.newBuilder();
    replacements.forEach(
        (original, patched) -> {
          manifests.putIfAbsent(
              patched, getManifest(original).toBuilder().setRelease(patched).build());
          options.addReplacementsBuilder().setOriginal(original).setPatched(patched);
        });
    return startRollout(
        RolloutRequest.newBuilder().setPatch(options),
        DeployPlanner.planPatch(state, options.build(), manifests::get));
  }

  ApplicationModel startFinalization() {
    return startRollout(
        RolloutRequest.newBuilder().setFinalizeTakeover(Empty.getDefaultInstance()),
        DeployPlanner.planFinalization(state));
  }

  ApplicationModel startUpgrade() {
    return startRollout(
        RolloutRequest.newBuilder().setUpgrade(Empty.getDefaultInstance()),
        RollbackPlanner.planUpgrade(state, generations));
  }

  void retireRelease(String name, RetirementPlanner.VersionUsage usage, String... binds) {
    for (RetirementStep step :
        List.of(RetirementStep.RETIREMENT_FENCE, RetirementStep.RETIREMENT_REMOVE)) {
      startRetirement(name, step, usage, binds).completeJobs();
    }
  }

  ApplicationModel startRetirement(
      String name, RetirementStep step, RetirementPlanner.VersionUsage usage, String... binds) {
    RetirementOptions options =
        RetirementOptions.newBuilder()
            .setRelease(ByteString.copyFromUtf8(name))
            .setStep(step)
            .addAllBinds(List.of(binds))
            .build();
    return startRollout(
        RolloutRequest.newBuilder().setRetirement(options),
        RetirementPlanner.planRetirement(state, options, generations, usage));
  }

  ApplicationModel reportMismatch(long generation) {
    ShadowMismatch mismatch = ShadowMismatch.newBuilder().setGeneration(generation).build();
    return startRollout(
        RolloutRequest.newBuilder().setShadowMismatch(mismatch),
        RollbackPlanner.planReversal(state, mismatch, generations, manifests::get));
  }

  void completeJob(JobProgress outcome) {
    applyTransition(RolloutTransitions.completeJob(state, outcome, timeMs));
  }

  /** Completes every job successfully, and returns the phases that had one. */
  List<RolloutPhase> completeJobs() {
    List<RolloutPhase> phases = new ArrayList<>();
    while (RolloutJobs.findNextJob(state).isPresent()) {
      phases.add(state.getRollout().getPhase());
      completeJob(SUCCESS);
    }
    return phases;
  }

  StreamTypeDeployment getStreamType() {
    return state.getDeployment().getStreamTypes(0);
  }

  /** Formats the served versions as {@code VERSION=RELEASE/SHADOW}, then the start version. */
  String formatDeployment() {
    return getStreamType().getVersionsList().stream()
        .map(
            assignment ->
                assignment.getLogicVersion()
                    + "="
                    + assignment.getRelease().toStringUtf8()
                    + (assignment.getShadowRelease().isEmpty()
                        ? ""
                        : "/" + assignment.getShadowRelease().toStringUtf8()))
        .collect(
            Collectors.joining(
                " ",
                "",
                " start="
                    + getStreamType().getStartVersion()
                    + " current="
                    + state.getDeployment().getCurrentRelease().toStringUtf8()));
  }

  @Override
  public ReleaseManifest getManifest(ByteString release) {
    return Objects.requireNonNull(manifests.get(release));
  }

  /** Reads a library fingerprint of the form {@code FILE:HASH,FILE:HASH}. */
  @Override
  public Map<String, ByteString> getLibraryHashes(ByteString release) {
    String libraries = getManifest(release).getLibraryFingerprint().toStringUtf8();
    return libraries.contains(":")
        ? Maps.transformValues(
            Splitter.on(',').withKeyValueSeparator(':').split(libraries), ByteString::copyFromUtf8)
        : Map.of();
  }

  @Override
  public VersionCount getStreamCounts(String streamType, int logicVersion) {
    return VersionCount.newBuilder().setOpenCount(openCountPerVersion).build();
  }

  @Override
  public List<LogicManifest> listForeignLogic() {
    return foreignLogic;
  }

  @Override
  public List<Deployment> listForeignDeployments() {
    return foreignDeployments;
  }

  private ApplicationModel startRollout(RolloutRequest.Builder request, Plan plan) {
    request.setRequestId("request-" + ++requestCount);
    PlanChecker.CheckedPlan checked =
        PlanChecker.checkPlan(
            state,
            request.build(),
            plan,
            generations,
            this,
            release -> analyzedManifests.getOrDefault(release, getManifest(release)));
    Plan recorded =
        featureLevel < FeatureLevels.FIFTH_LEVEL
            ? checked.plan()
            : QueryChecks.enableGenerationOrder(
                Withdrawals.recordWithdrawals(
                    state, request.build(), () -> generations, checked.plan()));
    applyTransition(
        RolloutTransitions.startRollout(checked.state(), request.build(), recorded, timeMs));
    return this;
  }

  private void applyTransition(Transition transition) {
    assertNoWriterReturns(transition);
    state = transition.state();
    finishedRollouts.addAll(transition.finishedRollouts());
    if (transition.generation() != null) {
      generations.add(transition.generation());
    }
  }

  /** Only a rollback starts a check of stored states, so no deleted JAR is ever needed again. */
  private void assertNoWriterReturns(Transition transition) {
    GenerationRecord generation = transition.generation();
    if (generation == null || !generation.getRequest().hasRollback()) {
      assertThat(listWriters(transition.state())).isSubsetOf(listWriters(state));
    }
  }

  private static List<String> listWriters(ApplicationState state) {
    List<String> writers = new ArrayList<>();
    for (StreamTypeDeployment type : state.getDeployment().getStreamTypesList()) {
      for (VersionAssignment assignment : Deployments.listAssignments(type)) {
        for (WithdrawnWriter writer : Deployments.listWithdrawnWriters(assignment)) {
          writers.add(
              "%s version %d: %s"
                  .formatted(
                      type.getStreamType(),
                      assignment.getLogicVersion(),
                      writer.getRelease().toStringUtf8()));
        }
      }
    }
    return writers;
  }
}
