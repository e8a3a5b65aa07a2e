package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.MigrationCheck;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.api.v1.WithdrawnWriter;
import io.pinlog.client.Futures;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.Release;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.reset.ResetPlanner;
import io.pinlog.engine.reset.ResetTarget;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.SegmentIndex;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a release from reading a state that a reset or migration stored under a release which a
 * rollback has since withdrawn. No replay computes such a state, and an equal field may have
 * another meaning, so neither digests nor query results can tell whether it is read correctly. The
 * reset or migration is therefore computed again, as a shadow would have done before it was stored.
 * Blocks.
 */
final class StoredStates {
  /** The first range that is searched for a step. The outcomes of its tasks may follow it. */
  private static final int TAIL_RECORD_COUNT = 16;

  /** {@code writer} is null if the serving releases replay the source of a migration. */
  private record Check(long pinPosition, ByteString release, @Nullable WithdrawnWriter writer) {}

  private final StreamServices services;
  private final HistoryReplayer replayer;
  private final Deployment deployment;

  /** A stored state may derive from an earlier one. The instance serves one stream. */
  private final Map<Check, Boolean> outcomes = new HashMap<>();

  StoredStates(StreamServices services, Deployment deployment) {
    this(services, services.replayer(), deployment);
  }

  StoredStates(StreamServices services, HistoryReplayer replayer, Deployment deployment) {
    this.services = services;
    this.replayer = replayer;
    this.deployment = deployment;
  }

  /** Reads nothing. */
  static boolean mayNeedCheck(Deployment deployment, StreamHead head) {
    return head.getPinPosition() > 0
        && !Deployments.listWithdrawnWriters(getAssignment(deployment, head)).isEmpty();
  }

  /**
   * Throws {@code DIGEST_MISMATCH}, as for any divergence, if {@code release} must not read the
   * state with which the segment at {@code head} begins.
   */
  void checkState(StreamHead head, ByteString release) {
    if (!canReadState(head, release)) {
      StreamRecord start = readRecord(head.getStreamId(), head.getPinPosition());
      throw new PinlogException(
          ErrorCode.DIGEST_MISMATCH,
          "Stream %s at position %d: expected a %s record whose state release %.12s computes too, found another from release %.12s. A reset to an earlier position discards it"
              .formatted(
                  head.getStreamId(),
                  start.getPosition(),
                  start.getKind(),
                  Hashes.formatHex(release),
                  Hashes.formatHex(start.getRelease())));
    }
  }

  private boolean canReadState(StreamHead head, ByteString release) {
    if (!mayNeedCheck(deployment, head)) {
      return true;
    }
    List<WithdrawnWriter> writers =
        Deployments.listWithdrawnWriters(getAssignment(deployment, head));
    StreamRecord start = readRecord(head.getStreamId(), head.getPinPosition());
    WithdrawnWriter writer = findWriter(writers, start);
    // A takeover has compared each successor of the restored release with that release.
    return writer == null
        || release.equals(writer.getRelease())
        || release.equals(writer.getWithdrawnRelease())
        || hasLaterStep(head, writers)
        || computesState(head.getStreamId(), start, writer.getRestoredRelease(), writer)
        || (!release.equals(writer.getRestoredRelease())
            && computesState(head.getStreamId(), start, release, null))
        || hasAnyStep(head, writers);
  }

  private ByteString getSourceRelease(
      String streamId, int logicVersion, @Nullable WithdrawnWriter writer) {
    if (writer == null) {
      return getAssignment(deployment, streamId, logicVersion).getRelease();
    }
    return writer.getSourceReleasesList().stream()
        .filter(source -> source.getLogicVersion() == logicVersion)
        .map(VersionRelease::getRelease)
        .findAny()
        .orElse(writer.getRestoredRelease());
  }

  /** A release that has executed a step since the rollback has passed this check. */
  private boolean hasLaterStep(StreamHead head, List<WithdrawnWriter> writers) {
    long endPosition = head.getNextPosition();
    for (long count = TAIL_RECORD_COUNT; endPosition > head.getPinPosition(); count *= 2) {
      long position = Math.max(head.getPinPosition(), endPosition - count);
      Set<Boolean> withdrawalFlags =
          services
              .store()
              .scanRecords(head.getStreamId(), position)
              .limit(endPosition - position)
              .filter(StoredStates::isStep)
              .map(record -> findWriter(writers, record) != null)
              .collect(Collectors.toSet());
      if (!withdrawalFlags.isEmpty()) {
        return withdrawalFlags.contains(false);
      }
      endPosition = position;
    }
    return false;
  }

  /**
   * Like {@link #hasLaterStep}, but reads the whole segment. A rollback can restore a release whose
   * steps precede those of the writers.
   */
  private boolean hasAnyStep(StreamHead head, List<WithdrawnWriter> writers) {
    return services
        .store()
        .scanRecords(head.getStreamId(), head.getPinPosition())
        .limit(head.getNextPosition() - head.getPinPosition())
        .anyMatch(record -> isStep(record) && findWriter(writers, record) == null);
  }

  /** A result without decisions proves nothing, because a closed workflow stores it unread. */
  private static boolean isStep(StreamRecord record) {
    return switch (record.getKind()) {
      case SIGNAL, TIMER_FIRED -> true;
      default ->
          record.hasCompletion() || (Inputs.hasEvent(record) && record.getDecisionsCount() > 0);
    };
  }

  private boolean computesState(
      String streamId, StreamRecord start, ByteString release, @Nullable WithdrawnWriter writer) {
    Check check = new Check(start.getPosition(), release, writer);
    Boolean outcome = outcomes.get(check);
    if (outcome == null) {
      outcome =
          compareState(streamId, start, release, writer, deployment)
              || (writer != null
                  && start.getKind() == RecordKind.RESET
                  && listRestoredConverters(streamId, start, writer)
                      .anyMatch(
                          converters ->
                              compareState(streamId, start, release, writer, converters)));
      outcomes.put(check, outcome);
    }
    return outcome;
  }

  /**
   * Returns the deployment with the converters of each release that the rollback left to the
   * highest version, or to a version of the stream. A later deploy may have replaced or unbound
   * those with which the reset has converted its inputs.
   */
  private Stream<Deployment> listRestoredConverters(
      String streamId, StreamRecord start, WithdrawnWriter writer) {
    return Stream.concat(
            writer.getSourceReleasesList().stream()
                .map(VersionRelease::getLogicVersion)
                .max(Integer::compare)
                .stream(),
            scanPrefix(streamId, start.getPosition())
                .filter(StreamRecord::hasPin)
                .map(record -> record.getPin().getLogicVersion()))
        .map(version -> getSourceRelease(streamId, version, writer))
        .distinct()
        .map(source -> bindConverters(StreamIds.getType(streamId), source))
        .filter(converters -> !converters.equals(deployment));
  }

  private Deployment bindConverters(String streamType, ByteString release) {
    List<BindingKey> keys = new ArrayList<>();
    for (LogicManifest logic :
        services.releases().getRelease(release).getManifest().getLogicList()) {
      if (logic.getStreamType().equals(streamType)) {
        logic
            .getUpcastersList()
            .forEach(found -> keys.add(createKey(true, logic, found.getSource())));
        logic
            .getDowncastersList()
            .forEach(found -> keys.add(createKey(false, logic, found.getSource())));
      }
    }
    List<Binding> bindings = new ArrayList<>(deployment.getBindingTable().getBindingsList());
    bindings.removeIf(
        binding ->
            binding.getMaxVersion() == BindingKeys.ALL_VERSIONS && keys.contains(binding.getKey()));
    keys.stream()
        .distinct()
        .forEach(key -> bindings.add(Binding.newBuilder().setKey(key).setRelease(release).build()));
    bindings.sort(
        Comparator.comparing(Binding::getKey, BindingKeys.ORDER)
            .thenComparingInt(Binding::getMinVersion));
    Deployment.Builder result = deployment.toBuilder();
    result.getBindingTableBuilder().clearBindings().addAllBindings(bindings);
    return result.build();
  }

  private static BindingKey createKey(boolean isUpcaster, LogicManifest logic, EventSchema source) {
    return BindingKeys.createConverterKey(
        isUpcaster, logic.getStreamType(), source.getType(), source.getSchemaVersion());
  }

  /** A reset converts its inputs with the bindings of {@code converters}. */
  private boolean compareState(
      String streamId,
      StreamRecord start,
      ByteString release,
      @Nullable WithdrawnWriter writer,
      Deployment converters) {
    try {
      Payload expected =
          start.getKind() == RecordKind.RESET
              ? computeReset(streamId, start, release, converters)
              : computeMigration(streamId, start, release, writer);
      if (expected == null || expected.equals(start.getPayload())) {
        return expected != null;
      }
      // The record may have a field that the release lacks, or another schema version.
      WorkflowInstance found = decodeState(streamId, start, release);
      return expected.equals(services.watchdog().runLogic(found::encodeState));
    } catch (PinlogException e) {
      if (!isRefusal(e)) {
        throw e;
      }
      return false;
    }
  }

  /** Returns whether {@code error} means that a release cannot repeat a reset or migration. */
  static boolean isRefusal(PinlogException error) {
    return switch (error.getCode()) {
      case CONFLICT, REJECTED, INVALID_ARGUMENT, LIMIT_EXCEEDED, NOT_FOUND -> true;
      default -> HistoryReplayer.isDivergence(error);
    };
  }

  /** Returns the state that {@code start} stores, as {@code release} reads it. */
  WorkflowInstance decodeState(String streamId, StreamRecord start, ByteString release) {
    long position = start.getPosition();
    return replayPrefix(
        HistoryReplayer.createHead(streamId, start.getPin(), position, position + 1), release);
  }

  /** Returns the state at the target of {@code reset}, without the inputs that it reapplied. */
  WorkflowInstance replayResetTarget(String streamId, StreamRecord reset, ByteString release) {
    long targetPosition = reset.getReset().getTargetPosition();
    long pinPosition =
        scanFromSegment(streamId, targetPosition, targetPosition + 1)
            .filter(StreamRecord::hasPin)
            .mapToLong(StreamRecord::getPosition)
            .max()
            .orElse(0);
    Pin pin = readRecord(streamId, pinPosition).getPin();
    return replaySource(
        HistoryReplayer.createHead(streamId, pin, pinPosition, targetPosition + 1), release);
  }

  /** Returns null if the record does not say how to repeat the reset. */
  @Nullable Payload computeReset(
      String streamId, StreamRecord start, ByteString release, Deployment converters) {
    ResetWorkflowRequest.Builder operation =
        WorkflowRequests.parseReset(start.getReset().getOperation());
    if (operation == null) {
      return null;
    }
    ResetWorkflowRequest request =
        operation.setStreamId(streamId).setRequestId(start.getRequestId()).setDryRun(true).build();
    long startPosition =
        start.getReset().hasFirstConcurrentPosition()
            ? start.getReset().getFirstConcurrentPosition()
            : start.getPosition();
    // No record before the target's segment can match an undo that has that target.
    long targetPosition = start.getReset().getTargetPosition();
    SegmentIndex.Entry segment = replayer.findSegmentStart(streamId, targetPosition);
    ResetTarget target =
        ResetTarget.findTarget(
            request, scanRange(streamId, segment.getPosition(), startPosition).iterator());
    if (target.position() != targetPosition) {
      return null;
    }
    ResetPlanner planner =
        new ResetPlanner(
            request,
            target,
            replaySource(createHead(streamId, target), release),
            new ResetInputs(services, streamId, converters));
    planner.setFirstConcurrentPosition(startPosition);
    planner.skipRecords(segment.pendingTasks());
    scanRange(streamId, segment.getPosition(), start.getPosition()).forEach(planner::addRecord);
    return services
        .watchdog()
        .runLogic(() -> planner.createRecord(null, start.getTimeMs()))
        .getPayload();
  }

  /** Returns null if no release replays the source, or {@code release} refuses the migration. */
  private @Nullable Payload computeMigration(
      String streamId, StreamRecord start, ByteString release, @Nullable WithdrawnWriter writer) {
    WorkflowInstance stored = restoreSource(streamId, start.getMigrationCheck(), writer);
    WorkflowInstance replayed =
        stored != null ? stored : findMigrationSource(streamId, start, writer);
    return replayed != null
            && migrateSource(streamId, start, replayed, release)
                instanceof StepResult.Accepted accepted
        ? accepted.record().getPayload()
        : null;
  }

  /** Returns the head of the segment that the migration in {@code start} has ended. */
  StreamHead findSourceHead(String streamId, StreamRecord start) {
    ResetWorkflowRequest previous =
        ResetWorkflowRequest.newBuilder().setToPosition(start.getPosition() - 1).build();
    return createHead(
        streamId,
        ResetTarget.findTarget(
            previous,
            scanFromSegment(streamId, start.getPosition() - 1, start.getPosition()).iterator()));
  }

  /** Repeats the migration in {@code start} with {@code release}. */
  StepResult migrateSource(
      String streamId, StreamRecord start, WorkflowInstance replayed, ByteString release) {
    WorkflowInstance source =
        replayed.restoreTimerOrder(position -> readRecord(streamId, position));
    WorkflowDefinition target =
        services
            .releases()
            .getRelease(release)
            .getWorkflow(StreamIds.getType(streamId), start.getPin().getLogicVersion());
    return services
        .watchdog()
        .runLogic(
            () ->
                source.migrateTo(target, start.getPin(), start.getRequestId(), start.getTimeMs()));
  }

  /** Returns null unless the release that decides the source has stored a readable one. */
  private @Nullable WorkflowInstance restoreSource(
      String streamId, MigrationCheck check, @Nullable WithdrawnWriter writer) {
    Snapshot snapshot = check.getSourceSnapshot();
    if (!check.hasSourceSnapshot()
        || !snapshot
            .getRelease()
            .equals(getSourceRelease(streamId, check.getSourceVersion(), writer))) {
      return null;
    }
    Release release = services.releases().getRelease(snapshot.getRelease());
    try {
      return services.watchdog().runLogic(() -> release.restoreSnapshot(snapshot));
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      return null;
    }
  }

  /** Replays the history before a migration. Returns null if no release can. */
  private @Nullable WorkflowInstance findMigrationSource(
      String streamId, StreamRecord start, @Nullable WithdrawnWriter writer) {
    StreamHead sourceHead = findSourceHead(streamId, start);
    VersionAssignment assignment = getAssignment(deployment, sourceHead);
    ByteString sourceRelease =
        getSourceRelease(streamId, sourceHead.getPin().getLogicVersion(), writer);
    // The migration may have repaired a diverged stream.
    List<ByteString> sourceReleases =
        Stream.concat(
                Stream.of(sourceRelease),
                Baselines.listWithdrawn(assignment, () -> scanPrefix(streamId, start.getPosition()))
                    .stream())
            .filter(candidate -> !candidate.isEmpty())
            .toList();
    return HistoryReplayer.findFirstReplay(
        sourceReleases, candidate -> replaySource(sourceHead, candidate));
  }

  /** The last snapshot of a restored release often precedes the stored state. */
  WorkflowInstance replaySource(StreamHead head, ByteString release) {
    checkState(head, release);
    Snapshot snapshot = replayer.loadStream(head.getStreamId(), release).snapshot();
    HydratedState restored =
        snapshot == null || snapshot.getPosition() >= head.getNextPosition()
            ? null
            : services
                .watchdog()
                .runCalls(
                    runner ->
                        Optional.ofNullable(
                            replayer.restoreSnapshot(snapshot, head, release, runner)))
                .orElse(null);
    return restored == null
        ? replayPrefix(head, release)
        : replayer.resumeRehydration(restored, head).replayToHead().getInstance();
  }

  private WorkflowInstance replayPrefix(StreamHead head, ByteString release) {
    WorkflowInstance start =
        replayer.findSegmentStart(head.getStreamId(), head.getPinPosition()).instance();
    return replayer
        .resumeRehydration(new HydratedState(release, start, 0), head)
        .replayToHead()
        .getInstance();
  }

  private StreamRecord readRecord(String streamId, long position) {
    return Futures.await(services.store().readRecord(streamId, position));
  }

  private Stream<StreamRecord> scanPrefix(String streamId, long nextPosition) {
    return scanRange(streamId, 0, nextPosition);
  }

  /** Starts with the segment that contains {@code position}, or with an earlier one. */
  private Stream<StreamRecord> scanFromSegment(String streamId, long position, long nextPosition) {
    return scanRange(
        streamId, replayer.findSegmentStart(streamId, position).getPosition(), nextPosition);
  }

  private Stream<StreamRecord> scanRange(String streamId, long position, long nextPosition) {
    return services.store().scanRecords(streamId, position).limit(nextPosition - position);
  }

  static StreamHead createHead(String streamId, ResetTarget target) {
    return HistoryReplayer.createHead(
        streamId, target.pin(), target.pinPosition(), target.position() + 1);
  }

  static VersionAssignment getAssignment(Deployment deployment, StreamHead head) {
    return getAssignment(deployment, head.getStreamId(), head.getPin().getLogicVersion());
  }

  private static VersionAssignment getAssignment(
      Deployment deployment, String streamId, int logicVersion) {
    VersionAssignment assignment =
        Deployments.findReplayAssignment(deployment, StreamIds.getType(streamId), logicVersion);
    return assignment == null ? VersionAssignment.getDefaultInstance() : assignment;
  }

  private static @Nullable WithdrawnWriter findWriter(
      List<WithdrawnWriter> writers, StreamRecord record) {
    return writers.stream()
        .filter(writer -> writer.getRelease().equals(record.getRelease()))
        .findAny()
        .orElse(null);
  }
}
