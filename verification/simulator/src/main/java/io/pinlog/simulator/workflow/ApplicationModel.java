package io.pinlog.simulator.workflow;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.MetadataQuery;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.core.GroupStateMachine;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.metadata.MetadataStateMachine;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.workload.Workload;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** The committed generations and streams of the application. Follows the metadata group's log. */
final class ApplicationModel implements Workload {
  private static final String STATE_KEY = "application/state/" + ReleaseVariant.APPLICATION;
  private static final String ROLLOUT_KEY_PREFIX = "application/rollout/";
  private static final Request STATE_QUERY =
      Request.newBuilder().setMetadataQuery(MetadataQuery.newBuilder().setKey(STATE_KEY)).build();

  private final Scheduler scheduler;
  private final Coverage coverage;
  private final SampleReleases releases;
  private final Map<String, StreamModel> streams = new TreeMap<>();
  private final Map<Long, Deployment> deployments = new HashMap<>();
  private final Set<String> requestIds = new HashSet<>();
  private ApplicationState state = ApplicationState.getDefaultInstance();

  ApplicationModel(Scheduler scheduler, Coverage coverage, SampleReleases releases) {
    this.scheduler = scheduler;
    this.coverage = coverage;
    this.releases = releases;
  }

  ApplicationState getState() {
    return state;
  }

  long getGeneration() {
    return state.getDeployment().getGeneration();
  }

  Deployment getDeployment(long generation) {
    WorkflowInvariant.GENERATION_ORDER.checkCondition(
        deployments.containsKey(generation),
        () -> "generation " + generation + " is used but not committed");
    return requireNonNull(deployments.get(generation));
  }

  StreamModel getStream(String streamId) {
    return streams.computeIfAbsent(streamId, _ -> new StreamModel(streamId, releases));
  }

  List<StreamModel> listStreams() {
    return List.copyOf(streams.values());
  }

  /** Checks {@code stream} on the release of each version that the latest generation relies on. */
  void checkVerifiedReleases(StreamModel stream) {
    for (VersionAssignment version :
        Deployments.listAssignments(state.getDeployment().getStreamTypes(0))) {
      if (!stream.hasDiverged(version)) {
        stream.checkReplay(
            version.getShadowRelease().isEmpty()
                ? version.getRelease()
                : version.getShadowRelease());
      }
    }
  }

  /** Describes work that the workers must finish without any further request. */
  Optional<String> findUnfinishedWork() {
    if (state.hasRollout() || state.getInstalledGeneration() < getGeneration()) {
      return Optional.of("a rollout is unfinished: " + state);
    }
    for (StreamModel stream : listStreams()) {
      if (isSuspended(stream)) {
        continue;
      }
      if (stream.parking != null) {
        return Optional.of(
            stream.streamId
                + " is parked in generation "
                + getGeneration()
                + ": "
                + stream.parking);
      }
      for (Task task : stream.pendingTasks.values()) {
        Decision decision = task.getDecision();
        if (decision.getKind() != DecisionKind.SEND_SIGNAL
            || !isSuspended(getStream(decision.getName()))) {
          return Optional.of("a task is pending: " + task);
        }
      }
    }
    return Optional.empty();
  }

  @Override
  public GroupStateMachine createStateMachine(HistoryStore store) {
    return new MetadataStateMachine(store);
  }

  @Override
  public Supplier<Operation> createClient() {
    return () -> {
      long minGeneration = getGeneration();
      return new Operation(
          STATE_QUERY,
          response ->
              WorkflowInvariant.GENERATION_ORDER.checkCondition(
                  parseState(response).getDeployment().getGeneration() >= minGeneration,
                  () ->
                      "expected at least generation "
                          + minGeneration
                          + ", read "
                          + parseState(response)));
    };
  }

  @Override
  public void onCommitted(long index, Request command, Response response) {
    if (response.hasFailure()) {
      coverage.incrementCount(WorkflowPath.METADATA_CONFLICT);
    } else if (requestIds.add(command.getMetadataCommand().getRequestId())) {
      for (MetadataEntry entry : command.getMetadataCommand().getEntriesList()) {
        if (entry.hasValue() && entry.getKey().equals(STATE_KEY)) {
          replaceState(parseValue(entry, ApplicationState.parser()));
        } else if (entry.hasValue() && entry.getKey().startsWith(ROLLOUT_KEY_PREFIX)) {
          countOutcome(parseValue(entry, Rollout.parser()));
        }
      }
    }
  }

  @Override
  public void checkFinalState(Function<Request, Response> replica) {
    ApplicationState stored = parseState(replica.apply(STATE_QUERY));
    WorkflowInvariant.GENERATION_ORDER.checkCondition(
        stored.equals(state), () -> "expected " + state + ", found " + stored);
  }

  /**
   * Returns whether a rollback has suspended the stream's version, or left it open and diverged.
   */
  private boolean isSuspended(StreamModel stream) {
    if (stream.records.isEmpty()) {
      return false;
    }
    VersionAssignment version =
        Deployments.findAssignment(
            state.getDeployment(),
            ReleaseVariant.APPLICATION,
            stream.getLogicVersion(Long.MAX_VALUE));
    return version == null
        || (stream.isOpenBefore(stream.records.size()) && stream.hasDiverged(version));
  }

  private void replaceState(ApplicationState next) {
    Deployment deployment = next.getDeployment();
    WorkflowInvariant.GENERATION_ORDER.checkCondition(
        (deployment.equals(state.getDeployment())
                || deployment.getGeneration() == getGeneration() + 1)
            && next.getInstalledGeneration() >= state.getInstalledGeneration(),
        () -> state + " is followed by " + next);
    state = next;
    if (deployments.put(deployment.getGeneration(), deployment) == null) {
      scheduler.writeTrace(() -> "generation " + getGeneration() + " commits");
      streams.values().forEach(this::checkVerifiedReleases);
    }
  }

  private void countOutcome(Rollout rollout) {
    scheduler.writeTrace(
        () ->
            "%s: %s %s %s"
                .formatted(
                    rollout.getRequest().getRequestId(),
                    rollout.getPhase(),
                    rollout.getChangesList().stream()
                        .map(
                            change ->
                                change.getKind()
                                    + " "
                                    + ReleaseVariant.getById(change.getRelease()))
                        .toList(),
                    rollout.getFailure().getMessage()));
    // The second version's releases read a migrated state at different scales.
    boolean changesQueryResult =
        rollout.getFailure().getCode() == ErrorCode.RELEASE_REFUSED
            && streams.values().stream()
                .anyMatch(
                    stream -> stream.getLogicVersion(0) != stream.getLogicVersion(Long.MAX_VALUE))
            && rollout.getPreparation().getFieldChangesCount()
                    + rollout.getVerification().getFieldChangesCount()
                > 0;
    // For the same reason, they compute different states in a migration.
    boolean changesMigratedState =
        rollout.getFailure().getCode() == ErrorCode.RELEASE_REFUSED
            && rollout.getChangesList().stream().anyMatch(change -> change.getLogicVersion() == 2)
            && streams.values().stream()
                .filter(
                    stream -> stream.getLogicVersion(0) != stream.getLogicVersion(Long.MAX_VALUE))
                .anyMatch(
                    stream ->
                        rollout
                            .getFailure()
                            .getMessage()
                            .matches(
                                "(?s).*Stream %s at position \\d+: a migration has stored .* field units .*"
                                    .formatted(stream.streamId)));
    WorkflowInvariant.NO_UNEXPECTED_FAILURE.checkCondition(
        !rollout.hasFailure()
            || changesQueryResult
            || changesMigratedState
            || Set.of(ErrorCode.CONFLICT, ErrorCode.DIGEST_MISMATCH)
                .contains(rollout.getFailure().getCode()),
        rollout::toString);
    if (!rollout.hasFailure()) {
      rollout
          .getChangesList()
          .forEach(
              change -> coverage.incrementCount(WorkflowPath.valueOf(change.getKind().name())));
      if (rollout.getRequest().hasShadowMismatch() && !rollout.getUnchanged()) {
        coverage.incrementCount(WorkflowPath.REVERTED_AFTER_SHADOW_MISMATCH);
      }
    } else if (rollout.getPreparation().getFailureCount() > 0) {
      coverage.incrementCount(WorkflowPath.MISMATCH_IN_PREPARATION);
    } else if (rollout.getVerification().getFailureCount() > 0) {
      coverage.incrementCount(WorkflowPath.MISMATCH_IN_VERIFICATION);
    } else if (rollout.getGeneration() > 0) {
      coverage.incrementCount(WorkflowPath.ROLLOUT_ABORTED);
    }
  }

  private static ApplicationState parseState(Response response) {
    return response.getMetadata().getEntriesList().stream()
        .map(entry -> parseValue(entry, ApplicationState.parser()))
        .findAny()
        .orElse(ApplicationState.getDefaultInstance());
  }

  private static <T> T parseValue(MetadataEntry entry, Parser<T> parser) {
    try {
      return parser.parseFrom(entry.getValue());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
