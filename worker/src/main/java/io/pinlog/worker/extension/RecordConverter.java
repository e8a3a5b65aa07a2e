package io.pinlog.worker.extension;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.EventConverter;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.ProjectionDefinition;
import io.pinlog.engine.ProjectionStep;
import io.pinlog.engine.ProjectorSelection;
import io.pinlog.engine.Release;
import io.pinlog.engine.StateChanges;
import io.pinlog.engine.StateComparison;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.WorkflowResolver;
import io.pinlog.engine.check.Bindings;
import io.pinlog.engine.check.SchemaKey;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.ReleaseCache;
import io.pinlog.worker.ownership.OwnedApplication;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts one page of a stream type's records for a consumer, with the converters of one
 * generation. It retains their releases, so it must not outlive the page. Not thread-safe; blocks.
 */
public final class RecordConverter {
  /** The records that replay under one step timeout. */
  private static final int REPLAY_BATCH_RECORD_COUNT = 16;

  /** Finds the release that replays a position of a stream that is read from an archive. */
  public interface ArchivedReleaseFinder {
    Optional<Release> findRelease(String streamId, long position);
  }

  private record ConverterKey(boolean isUpcaster, SchemaKey source) {}

  private record Segment(Pin pin, long startPosition) {}

  /** Consumers have different converters, so one that is stuck must not block the others. */
  private record ConversionKey(String streamId, long position, String projectionName) {}

  private final class DeployedConverters implements EventConverter.Environment {
    private final Map<ConverterKey, Optional<Release>> releasesByConverter = new HashMap<>();
    private final Map<SchemaKey, List<Payload>> unavailableTargetsBySource = new HashMap<>();

    @Override
    public Optional<Release> findConverterRelease(boolean isUpcaster, Payload schema) {
      return releasesByConverter.computeIfAbsent(
          new ConverterKey(isUpcaster, new SchemaKey(schema)),
          key ->
              new Bindings(deployment, id -> context.getRelease(id).getManifest())
                  .findConverter(isUpcaster, streamType, key.source())
                  .map(context::getRelease));
    }

    @Override
    public List<Payload> listUnavailableTargets(Payload schema) {
      return unavailableTargetsBySource.computeIfAbsent(
          new SchemaKey(schema),
          source ->
              new Bindings(deployment, id -> context.getRelease(id).getManifest())
                  .listUnavailableTargets(streamType, source));
    }

    @Override
    public <T> T runLogic(Supplier<T> logic) {
      return runUserCode(logic);
    }
  }

  private final WorkerContext context;
  private final StoreClient store;
  private final Deployment deployment;
  private final String streamType;
  private final EventConverter converter;
  private final ArchivedReleaseFinder archivedReleases;
  private final Map<ByteString, List<WorkflowDefinition>> servedWorkflows = new HashMap<>();
  private final Map<String, StreamHead> heads = new HashMap<>();
  private final Set<String> archivedStreamIds = new HashSet<>();
  private @Nullable ConversionKey currentKey;

  public RecordConverter(WorkerContext context, Deployment deployment, String streamType) {
    this(context, deployment, streamType, (_, _) -> Optional.empty());
  }

  public RecordConverter(
      WorkerContext context,
      Deployment deployment,
      String streamType,
      ArchivedReleaseFinder archivedReleases) {
    this.archivedReleases = archivedReleases;
    this.context = context;
    this.deployment = deployment;
    this.streamType = streamType;
    store = new StoreClient(context.getExecutor());
    converter = new EventConverter(streamType, new DeployedConverters());
  }

  /** Returns the newest generation with {@code streamType} that this worker has acquired. */
  public static Optional<Deployment> findDeployment(WorkerContext context, String streamType) {
    return context.getOwnedApplications().stream()
        .map(OwnedApplication::deployment)
        .filter(candidate -> Deployments.findStreamType(candidate, streamType) != null)
        .max(Comparator.comparingLong(Deployment::getGeneration));
  }

  /** Returns the applied inputs of a record in the schemas of {@code target}. */
  public List<Payload> upcastInputs(StreamChange change, WorkflowDefinition target) {
    currentKey = new ConversionKey(change.getStreamId(), change.getRecord().getPosition(), "");
    return listAppliedInputs(change, _ -> true).stream()
        .flatMap(input -> converter.upcastPayload(input, target).stream())
        .toList();
  }

  /** See {@link ProjectorSelection#createProjectionStep}. */
  public ProjectionStep createProjectionStep(StreamChange change, ProjectorSelection projectors) {
    currentKey =
        new ConversionKey(
            change.getStreamId(),
            change.getRecord().getPosition(),
            projectors.main().getManifest().getName());
    List<Payload> inputs =
        listAppliedInputs(
            change,
            event -> converter.mayConsumeEvent(projectors.boundProjectors().apply(event), event));
    ProjectionStep step =
        projectors.createProjectionStep(
            converter, change.getStreamId(), change.getRecord(), inputs);
    return step.projector().mirrorsState()
        ? step.replaceRecord(describeStateChange(change, step.projector()))
        : step;
  }

  /** Adds what a projector needs to know of the history before the record. */
  private StreamRecord describeStateChange(StreamChange change, ProjectionDefinition projector) {
    StreamRecord record = change.getRecord();
    if (record.getKind() == RecordKind.RESET) {
      StreamRecord.Builder reset =
          StateChanges.addPreviousStatus(record, scanHistory(change.getStreamId())).toBuilder();
      if (reset.getReset().getPreviousState().isEmpty()) {
        reset.getResetBuilder().setPreviousState(replayPreviousState(change));
      }
      return reset.build();
    } else if (record.getKind() == RecordKind.CANCELLED && projector.missesCancellations()) {
      // No deploy can add the method below feature level 4, so the record is skipped.
      return context.getAssignment().getGroupsList().stream()
              .anyMatch(group -> group.getFeatureLevel() < FeatureLevels.FOURTH_LEVEL)
          ? record.toBuilder().clearKind().build()
          : record;
    }
    return StateChanges.lacksPreviousState(record)
        ? record.toBuilder().setPreviousState(replayPreviousState(change)).build()
        : record;
  }

  /**
   * Returns the state from which a query's result would come. Returns nothing unless the archived
   * release, the version's release, one of its baselines or the last writer replays the history.
   */
  private ByteString replayPreviousState(StreamChange change) {
    long position = change.getRecord().getPosition() - 1;
    Segment segment = findSegment(change.getStreamId(), position);
    ByteString archivedState =
        callUnlessFailing(
            () ->
                archivedReleases
                    .findRelease(change.getStreamId(), position)
                    .map(release -> encodeState(replayPrevious(change, segment, release)))
                    .orElse(ByteString.EMPTY));
    if (archivedState != null && !archivedState.isEmpty()) {
      return archivedState;
    }
    VersionAssignment assignment =
        Objects.requireNonNullElse(
            Deployments.findReplayAssignment(
                deployment, streamType, segment.pin().getLogicVersion()),
            VersionAssignment.getDefaultInstance());
    Baselines.Baseline<WorkflowInstance> baseline;
    try {
      baseline =
          Baselines.fromAssignment(
                  assignment,
                  /* isOpen= */ false,
                  () -> scanHistory(change.getStreamId()).limit(position + 1))
              .selectBaseline(
                  change.getStreamId(),
                  release -> replayPrevious(change, segment, release),
                  (older, newer) -> runUserCode(() -> StateComparison.compareViews(older, newer)));
    } catch (PinlogException e) {
      throw Baselines.isUncompared(e)
          ? new PinlogException(ErrorCode.UNAVAILABLE, e.getFailure().getMessage(), e)
          : e;
    }
    if (baseline != null) {
      WorkflowInstance serving =
          callUnlessFailing(() -> replayPrevious(change, segment, assignment.getRelease()));
      WorkflowInstance selected =
          serving != null && keepsQueryResult(baseline.state(), serving, baseline.acceptedFields())
              ? serving
              : baseline.state();
      ByteString guardedState = callUnlessFailing(() -> encodeState(selected));
      if (guardedState != null) {
        return guardedState;
      }
    }
    return Stream.concat(
            Stream.of(assignment.getRelease()),
            scanHistory(change.getStreamId())
                .skip(position)
                .limit(1)
                .map(StreamRecord::getRelease)
                .filter(this::isReleaseStored))
        .filter(release -> !release.isEmpty())
        .distinct()
        .map(
            release ->
                callUnlessFailing(() -> encodeState(replayPrevious(change, segment, release))))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(ByteString.EMPTY);
  }

  private WorkflowInstance replayPrevious(
      StreamChange change, Segment segment, ByteString release) {
    return replayPrevious(change, segment, context.getRelease(release));
  }

  private WorkflowInstance replayPrevious(StreamChange change, Segment segment, Release release) {
    return replayPrefix(
        change, segment, release.getWorkflow(streamType, segment.pin().getLogicVersion()));
  }

  /** The JAR of a record's writer is deleted once no version or rollback needs it. */
  private boolean isReleaseStored(ByteString release) {
    try {
      return !release.isEmpty() && callUnlessFailing(() -> context.getRelease(release)) != null;
    } catch (PinlogException e) {
      if (!ReleaseCache.isJarMissing(e)) {
        throw e;
      }
      return false;
    }
  }

  private boolean keepsQueryResult(
      WorkflowInstance baseline, WorkflowInstance serving, List<String> acceptedFields) {
    List<FieldChange> changes =
        callUnlessFailing(() -> runUserCode(() -> StateComparison.compareViews(baseline, serving)));
    return changes != null && FieldChanges.listUnaccepted(changes, acceptedFields).isEmpty();
  }

  private ByteString encodeState(WorkflowInstance instance) {
    return runUserCode(instance::encodeState).getData();
  }

  /** Returns null if the release is missing, or fails on the history. */
  private static <T> @Nullable T callUnlessFailing(Supplier<T> code) {
    try {
      return code.get();
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e) && e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return null;
    }
  }

  /** Returns the stream's head, which the archive has if a policy has deleted the stream. */
  private StreamHead getHead(String streamId) {
    return heads.computeIfAbsent(
        streamId,
        _ -> {
          try {
            return await(store.loadHead(streamId)).getHead();
          } catch (PinlogException e) {
            if (!e.getFailure().getReason().equals(RetentionPolicies.ARCHIVED)) {
              throw e;
            }
            archivedStreamIds.add(streamId);
            ReadStreamRequest.Builder read =
                ReadStreamRequest.newBuilder().setStreamId(streamId).setMaxRecordCount(1);
            return await(store.readStream(read.setArchived(true).build())).getHead();
          }
        });
  }

  private Stream<StreamRecord> scanHistory(String streamId) {
    getHead(streamId);
    return archivedStreamIds.contains(streamId)
        ? store.scanArchivedRecords(streamId, 0)
        : store.scanRecords(streamId, 0);
  }

  /**
   * Returns {@code error} with the stream and position of {@code change} before its message. If the
   * stream has been deleted meanwhile, the error is retryable, because the next read omits the
   * record.
   */
  public static PinlogException addLocation(StreamChange change, PinlogException error) {
    return new PinlogException(
        error.getCode() == ErrorCode.STREAM_DELETED ? ErrorCode.UNAVAILABLE : error.getCode(),
        "Stream %s at position %d: %s"
            .formatted(change.getStreamId(), change.getRecord().getPosition(), error.getMessage()),
        error);
  }

  private <T> T runUserCode(Supplier<T> code) {
    return context.runConverter(
        streamType, deployment.getGeneration(), Objects.requireNonNull(currentKey), code);
  }

  private List<Payload> listAppliedInputs(StreamChange change, Predicate<Payload> isConsumed) {
    StreamRecord record = change.getRecord();
    if (!Inputs.hasEvent(record)) {
      return List.of();
    } else if (!mayHaveDroppedEvents(record)) {
      return List.of(record.getPayload());
    }
    Segment segment = findSegment(change.getStreamId(), record.getPosition());
    Optional<Release> archived =
        archivedReleases.findRelease(change.getStreamId(), record.getPosition());
    if (archived.isPresent()) {
      return deriveAppliedInputs(change, segment, archived.get(), isConsumed);
    }
    VersionAssignment assignment =
        Deployments.findReplayAssignment(deployment, streamType, segment.pin().getLogicVersion());
    ByteString release = assignment == null ? record.getRelease() : assignment.getRelease();
    try {
      return deriveAppliedInputs(change, segment, context.getRelease(release), isConsumed);
    } catch (PinlogException e) {
      if (e.isRetryable() || release.equals(record.getRelease())) {
        throw e;
      }
      // After a rollback, only the withdrawn release may be able to replay the stream.
      return deriveAppliedInputs(
          change, segment, context.getRelease(record.getRelease()), isConsumed);
    }
  }

  /** A reset can reopen a completed workflow, so the record need not be in the last segment. */
  private Segment findSegment(String streamId, long position) {
    StreamHead head = getHead(streamId);
    if (head.getPinPosition() <= position) {
      return new Segment(head.getPin(), head.getPinPosition());
    }
    return scanHistory(streamId)
        .limit(position + 1)
        .filter(StreamRecord::hasPin)
        .map(start -> new Segment(start.getPin(), start.getPosition()))
        .reduce((_, last) -> last)
        .orElseThrow();
  }

  private boolean mayHaveDroppedEvents(StreamRecord record) {
    if (record.hasCompletion()) {
      return record.getCompletion().getDroppedEventCount() > 0;
    }
    boolean completes = false;
    for (int index = 0; index < record.getDecisionsCount(); index++) {
      completes |= record.getDecisions(index).getKind() == DecisionKind.COMPLETE_WORKFLOW;
    }
    if (!completes) {
      return false;
    }
    List<WorkflowDefinition> writers =
        servedWorkflows.computeIfAbsent(record.getRelease(), this::listServedWorkflows);
    return writers.isEmpty() || writers.stream().anyMatch(writer -> writer.maySplitInput(record));
  }

  /** Returns nothing for a release that serves no version, because its JAR may be deleted. */
  private List<WorkflowDefinition> listServedWorkflows(ByteString release) {
    StreamTypeDeployment type = Deployments.findStreamType(deployment, streamType);
    return type != null
            && Deployments.listAssignments(type).stream()
                .anyMatch(assignment -> assignment.getRelease().equals(release))
        ? context.getRelease(release).listWorkflows(streamType)
        : List.of();
  }

  /** A stored count refers to the upcasters of the record's writer. Any other release replays. */
  private List<Payload> deriveAppliedInputs(
      StreamChange change, Segment segment, Release release, Predicate<Payload> isConsumed) {
    StreamRecord record = change.getRecord();
    WorkflowDefinition workflow =
        release
            .getWorkflow(streamType, segment.pin().getLogicVersion())
            .getLenientVariant(
                Math.max(EngineVersions.FIRST_VERSION, segment.pin().getEngineVersion()));
    if (runUserCode(() -> workflow.upcastInput(record)).size() <= 1) {
      return List.of(record.getPayload());
    }
    StreamRecord counted =
        record.hasCompletion() && release.getId().equals(record.getRelease())
            ? record
            : executeAgain(change, segment, workflow);
    return converter.listAppliedInputs(counted, workflow, isConsumed);
  }

  /** Replays the history before the record, and returns the record that its input then produces. */
  private StreamRecord executeAgain(
      StreamChange change, Segment segment, WorkflowDefinition workflow) {
    StreamRecord record = change.getRecord();
    WorkflowInstance instance =
        record.getPosition() == 0
            ? workflow.createInstance(change.getStreamId(), segment.pin())
            : replayPrefix(change, segment, workflow);
    StreamRecord result =
        runUserCode(() -> instance.executeInput(record)).requireAccepted().record();
    if (!result.getDigest().equals(record.getDigest())) {
      throw new PinlogException(
          ErrorCode.DIGEST_MISMATCH,
          "release " + workflow.getRelease() + " does not reproduce the stored decisions");
    }
    return result;
  }

  private WorkflowInstance replayPrefix(
      StreamChange change, Segment segment, WorkflowDefinition workflow) {
    Iterator<StreamRecord> records =
        scanHistory(change.getStreamId()).limit(change.getRecord().getPosition()).iterator();
    WorkflowInstance start =
        replayRecords(
            WorkflowInstance.createEmpty(change.getStreamId()),
            Iterators.limit(records, Math.toIntExact(segment.startPosition())),
            _ -> null);
    // A head that release 0.1.0 migrated lacks the position of its segment.
    return replayRecords(start, records, pin -> pin.equals(segment.pin()) ? workflow : null);
  }

  private WorkflowInstance replayRecords(
      WorkflowInstance start, Iterator<StreamRecord> records, WorkflowResolver resolver) {
    WorkflowInstance instance = start;
    Iterator<List<StreamRecord>> batches = Iterators.partition(records, REPLAY_BATCH_RECORD_COUNT);
    while (batches.hasNext()) {
      WorkflowInstance previous = instance;
      List<StreamRecord> batch = batches.next();
      instance = runUserCode(() -> previous.replayRecords(batch, resolver));
    }
    return instance;
  }
}
