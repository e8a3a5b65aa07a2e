package io.pinlog.testkit;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.EffectRequests;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Replies;
import io.pinlog.api.SearchExpressions;
import io.pinlog.api.SearchValues;
import io.pinlog.api.StreamIds;
import io.pinlog.api.Tasks;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.AwaitResponse;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.FieldRange;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ReplyStatus;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.WorkflowRequest;
import io.pinlog.engine.EventConverter;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.LogMessage;
import io.pinlog.engine.MigrationDiff;
import io.pinlog.engine.ProjectionDefinition;
import io.pinlog.engine.ProjectorSelection;
import io.pinlog.engine.Release;
import io.pinlog.engine.SearchFields;
import io.pinlog.engine.StateChanges;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.engine.check.SchemaRegistry;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.reset.ResetPlanner;
import io.pinlog.engine.reset.ResetTarget;
import io.pinlog.engine.task.EffectDefinition;
import io.pinlog.sdk.RowChange;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs workflows on the production engine in memory, under a virtual clock. Timers, effects and
 * signals between workflows run only in {@link #advanceTime} and {@link #runDueTasks}. Every step
 * is also replayed from a snapshot, which exposes nondeterminism and states that do not survive a
 * round trip. A failure that would park a stream throws {@link PinlogException}. Not thread-safe.
 *
 * <pre>{@code
 * try (WorkflowTester tester = WorkflowTester.fromClasses(ClaimLogic.class)) {
 *   tester.sendSignal("claim/1", new Filed("shipment-1", "Acme", 5_000));
 *   tester.advanceTime(Duration.ofDays(240));
 *   assertEquals(EXPIRED, tester.getState("claim/1", Claim.class).status());
 * }
 * }</pre>
 */
public final class WorkflowTester implements AutoCloseable {
  public static final Instant START_TIME = Instant.parse("2030-01-01T00:00:00Z");

  private Codecs codecs = Codecs.createLenient(EngineVersions.LATEST_VERSION);

  /** The current release is first. */
  private final Deque<Release> releases = new ArrayDeque<>();

  private final SchemaRegistry schemas = new SchemaRegistry();
  private final Map<String, WorkflowInstance> instances = new HashMap<>();
  private final Map<String, List<StreamRecord>> histories = new HashMap<>();
  private final Map<String, List<LogMessage>> logMessages = new HashMap<>();
  private final MemoryTasks tasks = new MemoryTasks(new TesterStreams(), START_TIME);

  private final MemorySchedules schedules = new MemorySchedules(tasks, new TesterStreams());
  private long requestCount;
  private int engineVersion = EngineVersions.LATEST_VERSION;

  private WorkflowTester(Release release) {
    addRelease(release);
  }

  /** Runs the checks of a deploy that need no bytecode. */
  private void addRelease(Release release) {
    ReleaseChecks.checkDeclarations(release);
    ReleaseChecks.refuseViolations(
        "is incompatible with the deployed schemas",
        schemas.findConflicts(release.getManifest(), List.of()));
    schemas.addRelease(release.getManifest());
    releases.addFirst(release);
  }

  /** Creates a tester from workflow, effect handler and projection classes. */
  public static WorkflowTester fromClasses(Class<?>... components) {
    Release release = Release.fromClasses(components);
    ReleaseChecks.checkLogging(release);
    return new WorkflowTester(release);
  }

  public static WorkflowTester fromRelease(Release release) {
    return new WorkflowTester(release);
  }

  /**
   * Sets the engine version that later starts and migrations pin, which is the latest by default.
   * Use 1 for a logic version that was first deployed below feature level 5.
   */
  public void setEngineVersion(int engineVersion) {
    if (!EngineVersions.isKnownVersion(engineVersion)) {
      throw new IllegalArgumentException(
          "Expected an engineVersion from 1 to %d, found %d"
              .formatted(EngineVersions.LATEST_VERSION, engineVersion));
    }
    this.engineVersion = engineVersion;
    codecs = Codecs.createLenient(engineVersion);
  }

  /** Makes {@code release} current. Existing workflows stay on the release that they run on. */
  public void deployRelease(Release release) {
    addRelease(release);
    tasks.unparkAllStreams();
    tasks.offerQueuedEffects();
  }

  /**
   * Replaces an effect handler with a function that returns the result event, or null. If it
   * throws, the handler's retry policy and failure event apply. Like the deploy of another handler,
   * this resumes the streams that the effect has parked.
   */
  public <Q> void stubEffect(
      String name, Class<Q> requestType, Function<Q, @Nullable Object> stub) {
    tasks.stubEffect(
        name,
        request -> {
          Object event = stub.apply(decodeEvent(request, requestType));
          return event == null ? null : codecs.encodeEvent(event);
        });
  }

  /** Returns the service's side of a {@code RemoteEffectHandler} that has no stub. */
  public RemoteEffects getRemoteEffects(String streamType, String name) {
    return new RemoteEffects(
        EffectRequests.createName(streamType, name), tasks, new TesterStreams(), codecs);
  }

  public ScheduleTester getSchedules() {
    return new ScheduleTester(schedules, codecs);
  }

  public void setSecret(String name, String value) {
    tasks.setSecret(name, value);
  }

  /** Sends an event object or a {@link Payload}, and returns the stored record. */
  public StreamRecord sendSignal(String streamId, Object event) {
    Payload payload = event instanceof Payload encoded ? encoded : codecs.encodeEvent(event);
    return commitStep(
        tasks.executeSignal(
            streamId, Inputs.createSignal(createRequestId(), payload, tasks.getTimeMs())));
  }

  /** Returns whether {@code signal}, a result of {@link #sendSignal}, has been answered. */
  public ReplyStatus getReplyStatus(String streamId, StreamRecord signal) {
    return findReply(streamId, signal).getReplyStatus();
  }

  /** Returns the reply to {@code signal}, a result of {@link #sendSignal}, which must be sent. */
  public <T> T getReply(String streamId, StreamRecord signal, Class<T> type) {
    AwaitResponse reply = findReply(streamId, signal);
    if (!reply.hasReply() || !codecs.getEventCodec(type).matchesPayload(reply.getReply())) {
      throw new IllegalStateException(
          "Stream %s: expected a reply %s to the signal at position %d, found %s"
              .formatted(
                  streamId,
                  type.getSimpleName(),
                  signal.getPosition(),
                  reply.hasReply() ? reply.getReply().getType() : reply.getReplyStatus()));
    }
    return decodeEvent(reply.getReply(), type);
  }

  private AwaitResponse findReply(String streamId, StreamRecord signal) {
    AwaitResponse own = Replies.describeOwnReply(signal);
    if (own.getReplyStatus() != ReplyStatus.REPLY_PENDING) {
      return own;
    }
    List<StreamRecord> history = getHistory(streamId);
    for (StreamRecord record : history.subList((int) signal.getPosition(), history.size())) {
      Decision reply = Replies.findDeferredReply(record, signal.getPosition());
      if (reply != null || Replies.abandonsReplies(record)) {
        return Replies.describeEnd(reply);
      }
    }
    return own;
  }

  /** Asks the workflow's {@code CancellationHandler} to cancel, and returns the stored record. */
  public StreamRecord requestCancellation(String streamId, String reason) {
    return commitStep(
        tasks.executeSignal(
            streamId,
            Inputs.createCancellationRequest(createRequestId(), reason, tasks.getTimeMs())));
  }

  public StreamRecord sendSignal(String streamId, String type, int schemaVersion, String json) {
    return sendSignal(
        streamId,
        Payload.newBuilder()
            .setType(type)
            .setSchemaVersion(schemaVersion)
            .setData(ByteString.copyFromUtf8(json))
            .build());
  }

  /** Creates a workflow from legacy row changes, and completes its import. */
  public void importRows(String streamId, RowChange... changes) {
    for (RowChange change : changes) {
      commitStep(executeInput(streamId, Inputs.createImported(change, tasks.getTimeMs())));
    }
    commitStep(executeInput(streamId, Inputs.createImportCompleted(tasks.getTimeMs())));
  }

  /** Migrates a workflow to a logic version of the current release. It may only add fields. */
  public void migrateWorkflow(String streamId, int logicVersion) {
    migrateWorkflow(streamId, logicVersion, List.of());
  }

  /** Like {@code pinlog workflow migrate} with {@code --accept-change}. */
  public void migrateWorkflow(String streamId, int logicVersion, List<String> acceptedFields) {
    migrateWorkflow(streamId, logicVersion, acceptedFields, Map.of());
  }

  /** Also with {@code --move OLD=NEW} for each entry of {@code movedFields}. */
  public void migrateWorkflow(
      String streamId,
      int logicVersion,
      List<String> acceptedFields,
      Map<String, String> movedFields) {
    FieldChanges.validateMoves(movedFields);
    WorkflowDefinition target =
        releases
            .getFirst()
            .getWorkflow(StreamIds.getType(streamId), logicVersion)
            .getVariant(engineVersion);
    WorkflowInstance source = getInstance(streamId);
    checkProjectors(streamId, RecordKind.MIGRATED);
    StepResult.Accepted migration =
        source.migrateTo(target, createRequestId(), tasks.getTimeMs()).requireAccepted();
    List<FieldChange> unnamed =
        FieldChanges.listUnnamed(
            new MigrationDiff(source, migration.instance())
                .listChanges(acceptedFields, movedFields));
    if (!unnamed.isEmpty()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: the migration changes %s. If that is intended, name each in acceptedFields or movedFields"
              .formatted(streamId, FieldChanges.describeChanges(unnamed)));
    }
    commitStep(migration);
  }

  public void cancelWorkflow(String streamId, String reason) {
    StreamRecord.Builder input =
        Inputs.createCancellation(createRequestId(), reason, tasks.getTimeMs()).toBuilder()
            .setPreviousState(StateChanges.encodePreviousState(getInstance(streamId)));
    commitStep(executeInput(streamId, input.build()));
  }

  /**
   * Restores the state after the record at {@code position}, as {@code pinlog workflow reset} does.
   */
  public StreamRecord resetWorkflow(String streamId, long position) {
    return resetWorkflow(streamId, position, List.of(), List.of());
  }

  /** Like {@code pinlog workflow reset} with {@code --to}, {@code --run} and {@code --skip}. */
  public StreamRecord resetWorkflow(
      String streamId, long position, List<String> run, List<String> skip) {
    return resetWorkflow(
        ResetWorkflowRequest.newBuilder()
            .setStreamId(streamId)
            .setRequestId(createRequestId())
            .setToPosition(position)
            .addAllRun(run)
            .addAllSkip(skip)
            .build());
  }

  /**
   * Returns the {@code RESET} record. The request's {@code run} and {@code skip} must name each
   * task that the reset creates, re-arms or drops, and the record of a dry run lists those.
   */
  public StreamRecord resetWorkflow(ResetWorkflowRequest request) {
    String streamId =
        WorkflowRequests.validateRequest(WorkflowRequest.newBuilder().setReset(request).build());
    WorkflowInstance current = getInstance(streamId);
    checkProjectors(streamId, RecordKind.RESET);
    List<StreamRecord> history = getHistory(streamId);
    ResetTarget target = ResetTarget.findTarget(request, history.iterator());
    WorkflowDefinition definition =
        findWriter(streamId, history.get((int) target.position()), target.pin());
    WorkflowInstance restored =
        WorkflowInstance.createEmpty(streamId)
            .replayRecords(history.subList(0, (int) target.pinPosition()), pin -> null)
            .replayRecords(
                history.subList((int) target.pinPosition(), (int) target.position() + 1),
                pin -> definition);
    ResetPlanner planner =
        new ResetPlanner(
            request,
            target,
            restored,
            new ResetPlanner.InputExecutor() {
              @Override
              public StepResult reapplyInput(WorkflowInstance instance, StreamRecord input) {
                return instance.reapplyInput(
                    createConverter(streamId).convertInput(input, List.of(definition)));
              }

              @Override
              public StreamRecord resolveRefusal(WorkflowInstance instance, StreamRecord input) {
                DeliveryId id =
                    Deliveries.parseId(
                        streamId, input.getTaskId().substring(Tasks.SIGNAL_ID_PREFIX.length()));
                StreamRecord.Builder completed = input.toBuilder();
                completed.getRefusedSignalBuilder().setFailure(tasks.getRefusal(id));
                return instance.resolveRefusal(completed.build());
              }
            });
    history.forEach(planner::addRecord);
    StreamRecord.Builder planned = planner.createRecord(current, tasks.getTimeMs()).toBuilder();
    planner.listDiscardedTasks().stream()
        .filter(tasks::hasKeptResult)
        .forEach(task -> planned.getResetBuilder().addIrreversibleTaskIds(task.getTaskId()));
    StreamRecord record = planned.build();
    if (!request.getDryRun()) {
      commitStep(
          new StepResult.Accepted(
              record, current.replayRecords(List.of(record), pin -> definition), List.of()));
    }
    return record;
  }

  /** Returns what the logic has logged in the workflow's committed steps. */
  public List<LogMessage> getLogMessages(String streamId) {
    return List.copyOf(logMessages.getOrDefault(streamId, List.of()));
  }

  public Instant getTime() {
    return Instant.ofEpochMilli(tasks.getTimeMs());
  }

  /** Runs the tasks that are due now, and those that they cause. */
  public void runDueTasks() {
    advanceTime(Duration.ZERO);
  }

  /**
   * Retries the pending signals, and moves the clock forward, running each task at its due time.
   */
  public void advanceTime(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("Expected a non-negative duration, found " + duration);
    }
    schedules.advanceTime(duration.toMillis());
  }

  /**
   * Returns the signals between workflows that were attempted, and are neither applied nor refused.
   */
  public List<Delivery> listPendingDeliveries() {
    return tasks.listPendingDeliveries();
  }

  /**
   * Refuses one of {@link #listPendingDeliveries}, as {@code pinlog workflow fail-delivery} does.
   */
  public void failDelivery(DeliveryId id, String reason) {
    tasks.failDelivery(id, reason);
  }

  /**
   * Discards the effect results that a workflow could not apply, so that those effects run again.
   */
  public void discardKeptResults(String streamId) {
    tasks.discardKeptResults(streamId);
  }

  /** Returns what a query shows, decoded as {@code type}. */
  public <T> T getState(String streamId, Class<T> type) {
    return decodeJson(getInstance(streamId).getStateJson(), type);
  }

  public String getStateJson(String streamId) {
    return getInstance(streamId).getStateJson().toStringUtf8();
  }

  /** Returns the sorted IDs of the workflows that an index would find for {@code expression}. */
  public List<String> searchWorkflows(String streamType, String expression) {
    List<FieldRange> ranges = SearchExpressions.parseExpression(expression);
    List<String> fields = ranges.stream().map(FieldRange::getField).toList();
    return instances.keySet().stream()
        .filter(streamId -> StreamIds.getType(streamId).equals(streamType))
        .filter(
            streamId -> {
              List<ByteString> values =
                  SearchFields.encodeFields(
                      getInstance(streamId), fields, FeatureLevels.FIFTH_LEVEL);
              for (int index = 0; index < ranges.size(); index++) {
                ByteString value = values.get(index);
                SearchValues.requireComparable(
                    ranges.get(index), range -> SearchValues.containsValue(range, value));
              }
              return IntStream.range(0, ranges.size())
                  .allMatch(
                      index -> SearchValues.containsValue(ranges.get(index), values.get(index)));
            })
        .sorted()
        .toList();
  }

  public StreamStatus getStatus(String streamId) {
    return getInstance(streamId).getStatus();
  }

  /** A parked workflow keeps its {@link #getStatus}, as in the Java client's {@code StreamHead}. */
  public boolean isParked(String streamId) {
    return tasks.isParked(getInstance(streamId).getStreamId());
  }

  public List<StreamRecord> getHistory(String streamId) {
    return List.copyOf(histories.getOrDefault(streamId, List.of()));
  }

  /** Returns the emitted events with the name and schema version of {@code type}. */
  public <T> List<T> getEmittedEvents(String streamId, Class<T> type) {
    return getHistory(streamId).stream()
        .flatMap(record -> record.getDecisionsList().stream())
        .filter(decision -> decision.getKind() == DecisionKind.EMIT_EVENT)
        .map(Decision::getPayload)
        .filter(codecs.getEventCodec(type)::matchesPayload)
        .map(payload -> decodeEvent(payload, type))
        .toList();
  }

  /** Builds a projection with each stream as its own partition, and merges the rows. */
  public <R> Map<String, R> readProjection(String name, Class<R> rowType) {
    ProjectionDefinition projection =
        releases
            .getFirst()
            .findProjection(name)
            .orElseThrow(
                () ->
                    new IllegalArgumentException("The current release has no projection " + name));
    Map<String, ByteString> merged = new HashMap<>();
    for (String streamId : new TreeSet<>(histories.keySet())) {
      if (StreamIds.getType(streamId).equals(projection.getManifest().getStreamType())) {
        MemoryRowStore store = new MemoryRowStore(new HashMap<>());
        EventConverter converter = createConverter(streamId);
        WorkflowDefinition writer = getInstance(streamId).getDefinition();
        for (StreamRecord record : getHistory(streamId)) {
          if (record.hasPin()) {
            writer = findWriter(streamId, record, record.getPin());
          }
          List<Payload> inputs =
              converter.listAppliedInputs(
                  record, writer, event -> converter.mayConsumeEvent(projection, event));
          if (record.hasReset()) {
            record = StateChanges.addPreviousStatus(record, getHistory(streamId).stream());
          }
          new ProjectorSelection(projection)
              .createProjectionStep(converter, streamId, record, inputs)
              .updateRows(store);
        }
        store.rows().forEach((key, row) -> merged.merge(key, row, projection::mergeRows));
      }
    }
    Map<String, R> rows = new TreeMap<>();
    merged.forEach((key, row) -> rows.put(key, decodeJson(row, rowType)));
    return rows;
  }

  @Override
  public void close() {
    releases.forEach(Release::close);
  }

  private StepResult.Accepted executeInput(String streamId, StreamRecord input) {
    WorkflowInstance instance =
        instances.containsKey(streamId) ? getInstance(streamId) : createInstance(streamId);
    if (input.getKind() == RecordKind.CANCELLED) {
      if (instance.getStatus() != StreamStatus.STREAM_OPEN) {
        throw StateChanges.createClosedException(streamId, input, instance.getStatus());
      }
      checkProjectors(streamId, RecordKind.CANCELLED);
    }
    return instance
        .executeInput(
            createConverter(streamId).convertInput(input, List.of(instance.getDefinition())))
        .requireAccepted();
  }

  private void checkProjectors(String streamId, RecordKind kind) {
    Release current = releases.getFirst();
    current.getManifest().getProjectionsList().stream()
        .filter(projection -> projection.getStreamType().equals(StreamIds.getType(streamId)))
        .flatMap(projection -> current.findProjection(projection.getName()).stream())
        .forEach(projector -> StateChanges.checkProjector(streamId, projector, kind));
  }

  private WorkflowDefinition findWriter(String streamId, StreamRecord record, Pin pin) {
    ByteString releaseId = record.getRelease();
    Release[] writers =
        releases.stream()
            .filter(release -> releaseId.isEmpty() || release.getId().equals(releaseId))
            .toArray(Release[]::new);
    return HistoryReplayer.findWorkflow(StreamIds.getType(streamId), pin, writers);
  }

  private EventConverter createConverter(String streamId) {
    return EventConverter.fromReleases(StreamIds.getType(streamId), List.copyOf(releases));
  }

  private WorkflowInstance createInstance(String streamId) {
    StreamIds.validateStreamId(streamId);
    String type = StreamIds.getType(streamId);
    for (Release release : releases) {
      Optional<Integer> version =
          release.getManifest().getLogicList().stream()
              .filter(logic -> logic.getStreamType().equals(type))
              .map(LogicManifest::getLogicVersion)
              .max(Integer::compare);
      if (version.isPresent()) {
        return release
            .getWorkflow(type, version.get())
            .getVariant(engineVersion)
            .createInstance(streamId);
      }
    }
    throw new PinlogException(
        ErrorCode.NOT_FOUND, "Stream " + streamId + ": no release declares the type " + type);
  }

  private StreamRecord commitStep(StepResult.Accepted step) {
    String streamId = step.instance().getStreamId();
    WorkflowInstance previous = instances.get(streamId);
    WorkflowInstance restored =
        previous == null
            ? WorkflowInstance.createEmpty(streamId)
            : previous.getDefinition().getRelease().restoreSnapshot(previous.createSnapshot());
    WorkflowInstance replayed =
        restored.replayRecords(List.of(step.record()), pin -> step.instance().getDefinition());
    if (!replayed.createSnapshot().equals(step.instance().createSnapshot())) {
      throw new PinlogException(
          ErrorCode.DIGEST_MISMATCH,
          "Stream %s at position %s: expected the replay to give the state %s, found %s"
              .formatted(
                  streamId,
                  step.record().getPosition(),
                  step.instance().getStateJson().toStringUtf8(),
                  replayed.getStateJson().toStringUtf8()));
    }
    instances.put(streamId, step.instance());
    histories.computeIfAbsent(streamId, unused -> new ArrayList<>()).add(step.record());
    logMessages.computeIfAbsent(streamId, unused -> new ArrayList<>()).addAll(step.logMessages());
    tasks.addRecord(streamId, step.record());
    return step.record();
  }

  private WorkflowInstance getInstance(String streamId) {
    WorkflowInstance instance = instances.get(streamId);
    if (instance == null) {
      throw new PinlogException(ErrorCode.NOT_FOUND, "Stream " + streamId + " does not exist");
    }
    return instance;
  }

  private <T> T decodeEvent(Payload payload, Class<T> type) {
    return type.cast(codecs.getEventCodec(type).decodePayload(payload));
  }

  private <T> T decodeJson(ByteString json, Class<T> type) {
    return type.cast(
        requireNonNull(codecs.getStateCodec(codecs.resolveType(type)).decodeJson(json)));
  }

  private String createRequestId() {
    return "request-" + requestCount++;
  }

  private final class TesterStreams implements MemoryTasks.Streams {
    @Override
    public WorkflowInstance getInstance(String streamId) {
      return WorkflowTester.this.getInstance(streamId);
    }

    @Override
    public List<StreamRecord> getHistory(String streamId) {
      return histories.getOrDefault(streamId, List.of());
    }

    @Override
    public StepResult.Accepted executeInput(String streamId, StreamRecord input) {
      return WorkflowTester.this.executeInput(streamId, input);
    }

    @Override
    public void commitStep(StepResult.Accepted step) {
      WorkflowTester.this.commitStep(step);
    }

    /** The current release supplies the handler, or else the stream's own. */
    @Override
    public Optional<EffectDefinition> findEffect(Task task) {
      WorkflowInstance instance = getInstance(task.getStreamId());
      return Stream.of(releases.getFirst(), instance.getDefinition().getRelease())
          .flatMap(
              release ->
                  release
                      .findEffect(
                          task.getDecision().getName(), instance.getPin().getEngineVersion())
                      .stream())
          .filter(effect -> effect.canReadRequest(task.getDecision().getPayload()))
          .findFirst();
    }
  }
}
