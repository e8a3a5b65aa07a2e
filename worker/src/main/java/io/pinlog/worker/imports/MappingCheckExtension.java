package io.pinlog.worker.imports;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestValidator;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.CheckMappingRequest;
import io.pinlog.api.v1.CheckMappingResponse;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.deploy.job.StreamScan;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.extension.WorkerExtension;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.stream.StepEvaluator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells an importer whether streams would park after their cutover. It folds each history and
 * evaluates the {@code IMPORT_COMPLETED} step like a live one, under the serving and the shadow
 * release, and appends nothing.
 */
public final class MappingCheckExtension implements WorkerExtension {
  /** A longer tail gets a snapshot, which bounds the next check: that may run inside a fence. */
  private static final int MAX_TAIL_RECORD_COUNT = 256;

  private static final int MAX_TAIL_COST = 256 << 10;

  private record FoldResult(
      StreamHead head, HydratedState state, long foldedBytes, @Nullable Snapshot snapshot) {}

  private final WorkerContext context;
  private final StoreClient store;

  public MappingCheckExtension(WorkerContext context) {
    this.context = context;
    this.store = new StoreClient(context.getExecutor());
  }

  @Override
  public Request.OperationCase getOperationCase() {
    return Request.OperationCase.CHECK_MAPPING;
  }

  @Override
  public Response handleRequest(Request request) {
    CheckMappingRequest check = request.getCheckMapping();
    if (check.getLogicVersionsCount() == 0) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected logic_versions in check_mapping, found none");
    }
    Deployment deployment = getDeployment(context, request.getSlot(), check.getStreamType());
    CheckMappingResponse.Builder response =
        CheckMappingResponse.newBuilder().setGeneration(deployment.getGeneration());
    // An inspection already runs as user code.
    StepEvaluator evaluator =
        new StepEvaluator(
            (_, instance, input) -> instance.executeInput(input),
            hasFourthLevel(request.getSlot()));
    TypeCheck typeCheck = new TypeCheck(deployment, evaluator, check, response);
    check.getLogicVersionsList().forEach(typeCheck::reportAssignment);
    try {
      typeCheck.checkStreams(check.getStreamIdsList(), check.getLogicVersions(0));
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      response.setFailure(
          e.getFailure().toBuilder()
              .setMessage(StreamScan.truncateMessage(e.getFailure().getMessage())));
    }
    return Response.newBuilder().setCheckMapping(response).build();
  }

  @Override
  public void close() {}

  private boolean hasFourthLevel(int slot) {
    return context.getAssignment().getGroupsList().stream()
        .filter(group -> Slots.containsSlot(group.getSlots(), slot))
        .allMatch(group -> group.getFeatureLevel() >= FeatureLevels.FOURTH_LEVEL);
  }

  static Deployment getDeployment(WorkerContext context, int slot, String streamType) {
    return context.getOwnedApplications().stream()
        .filter(application -> Slots.containsSlot(application.slots(), slot))
        .map(OwnedApplication::deployment)
        .filter(deployment -> Deployments.findStreamType(deployment, streamType) != null)
        .findAny()
        .orElseThrow(
            () ->
                new PinlogException(
                    ErrorCode.UNAVAILABLE,
                    "The worker has not acquired stream type %s in slot %d yet"
                        .formatted(streamType, slot)));
  }

  /** One request's check under one deployment. */
  private final class TypeCheck {
    private final Deployment deployment;
    private final StepEvaluator evaluator;
    private final String streamType;
    private final boolean urgent;
    private final CheckMappingResponse.Builder response;

    TypeCheck(
        Deployment deployment,
        StepEvaluator evaluator,
        CheckMappingRequest request,
        CheckMappingResponse.Builder response) {
      this.evaluator = evaluator;
      this.deployment = deployment;
      this.streamType = request.getStreamType();
      this.urgent = request.getUrgent();
      this.response = response;
    }

    /** A version that is not served has an empty release. */
    VersionAssignment reportAssignment(int logicVersion) {
      VersionAssignment assignment =
          Objects.requireNonNullElse(
              Deployments.findAssignment(deployment, streamType, logicVersion),
              VersionAssignment.getDefaultInstance());
      response.putReleaseChecksums(logicVersion, Hashes.computeCrc32c(assignment.getRelease()));
      return assignment;
    }

    /** A stream that is not pinned to {@code logicVersion} is read again under its own version. */
    void checkStreams(List<String> streamIds, int logicVersion) {
      if (streamIds.isEmpty()) {
        return;
      }
      VersionAssignment assignment = reportAssignment(logicVersion);
      if (assignment.getRelease().isEmpty()) {
        throw ImportedStreamQuery.createUnservedError(streamIds.getFirst(), logicVersion);
      }
      List<FoldResult> results =
          foldStreams(
              streamIds,
              logicVersion,
              assignment.getRelease(),
              urgent,
              state -> completeImport(state, null));
      response.setFoldedBytes(
          response.getFoldedBytes() + results.stream().mapToLong(FoldResult::foldedBytes).sum());
      if (!assignment.getShadowRelease().isEmpty()) {
        foldUnderShadow(streamIds, assignment, results);
      }
      results.stream()
          .map(FoldResult::head)
          .filter(head -> head.getPin().getLogicVersion() != logicVersion)
          .collect(
              Collectors.groupingBy(
                  head -> head.getPin().getLogicVersion(),
                  Collectors.mapping(StreamHead::getStreamId, Collectors.toList())))
          .forEach((version, otherStreamIds) -> checkStreams(otherStreamIds, version));
    }

    private void foldUnderShadow(
        List<String> streamIds, VersionAssignment assignment, List<FoldResult> servingResults) {
      Map<String, HydratedState> servingStates = new HashMap<>();
      servingResults.forEach(
          result -> servingStates.put(result.state().getInstance().getStreamId(), result.state()));
      try {
        foldStreams(
            streamIds,
            assignment.getLogicVersion(),
            assignment.getShadowRelease(),
            urgent,
            shadow -> {
              HydratedState serving =
                  Objects.requireNonNull(servingStates.get(shadow.getInstance().getStreamId()));
              // The importer checks a stream again if it has changed between the two folds.
              if (serving.getInstance().getNextPosition()
                  == shadow.getInstance().getNextPosition()) {
                completeImport(serving, shadow);
              }
            });
      } catch (PinlogException e) {
        throw !HistoryReplayer.isReplayFailure(e)
            ? e
            : new PinlogException(
                e.getCode(),
                "The previous release, which is the shadow until `pinlog finalize` ends the takeover, fails or decides differently: "
                    + e.getFailure().getMessage(),
                e);
      }
    }

    private void completeImport(HydratedState serving, @Nullable HydratedState shadow) {
      if (serving.getInstance().needsImportCompleted()) {
        Optional<Failure> failure =
            evaluator.findFailure(
                serving,
                shadow,
                Inputs.createImportCompleted(context.getEnvironment().getTimeMs()));
        if (failure.isPresent()) {
          throw new PinlogException(ErrorCode.LOGIC_FAILED, failure.get().getMessage());
        }
      }
    }
  }

  private List<FoldResult> foldStreams(
      List<String> streamIds,
      int logicVersion,
      ByteString release,
      boolean urgent,
      Consumer<HydratedState> check) {
    List<FoldResult> results =
        context.inspectStreams(
            streamIds,
            logicVersion,
            release,
            urgent,
            (head, state) -> {
              check.accept(state);
              return createResult(head, state);
            });
    for (FoldResult result : results) {
      Snapshot snapshot = result.snapshot();
      if (snapshot != null && snapshot.getSerializedSize() <= RequestValidator.MAX_SNAPSHOT_BYTES) {
        Futures.await(store.putSnapshots(List.of(snapshot)));
      }
    }
    return results;
  }

  private static FoldResult createResult(StreamHead head, HydratedState state) {
    boolean needsSnapshot =
        state.getTailRecordCount() > MAX_TAIL_RECORD_COUNT || state.getReplayCost() > MAX_TAIL_COST;
    return new FoldResult(
        head,
        state,
        state.getSnapshotBytes() + state.getReplayCost(),
        needsSnapshot ? tryCreateSnapshot(state.getInstance()) : null);
  }

  /** A state without a snapshot is slower to rehydrate, but does not park its stream. */
  private static @Nullable Snapshot tryCreateSnapshot(WorkflowInstance instance) {
    try {
      return instance.createSnapshot();
    } catch (PinlogException e) {
      return null;
    }
  }
}
