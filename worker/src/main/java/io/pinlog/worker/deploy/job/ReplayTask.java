package io.pinlog.worker.deploy.job;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Failures;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.TargetCheck;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.check.MigrationChanges;
import io.pinlog.worker.extension.ReplaySummary;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.SegmentIndex;
import io.pinlog.worker.logic.VersionReleases;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Replays histories to verify them, or to write a release's snapshots before a takeover. */
final class ReplayTask implements StreamTask {
  /** About one response of the store, and 2 ms of one core. */
  static final int MAX_BATCH_RECORD_COUNT = 400;

  private record Succession(
      ByteString older, ByteString newer, String streamType, int logicVersion) {}

  private final WorkerContext context;
  private final StoreClient store;
  private final int groupId;
  private final ReplayJob job;
  private final VersionReleases targets;
  private final VersionReleases previousTargets;
  private final VersionReleases baselines;
  private final Map<String, Deployment> deploymentsByType = new ConcurrentHashMap<>();
  private final Map<Succession, Boolean> migrationChanges = new ConcurrentHashMap<>();
  private final SnapshotBuffer snapshots;

  ReplayTask(WorkerContext context, int groupId, ReplayJob job) {
    this.context = context;
    this.groupId = groupId;
    this.job = job;
    store = new StoreClient(context.getExecutor());
    snapshots = new SnapshotBuffer(context);
    targets = new VersionReleases(job.getTargetsList());
    previousTargets = new VersionReleases(job.getPreviousTargetsList());
    baselines = new VersionReleases(job.getBaselinesList());
  }

  void replayStreams(StreamScan scan) {
    indexDeployments(scan.readPartitionState());
    String streamId = job.getStreamId();
    String streamType = streamId.isEmpty() ? job.getStreamType() : StreamIds.getType(streamId);
    if (!streamType.isEmpty() && !deploymentsByType.containsKey(streamType)) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND, "No deployed application has the stream type " + streamType);
    }
    if (!streamId.isEmpty()) {
      ReadStreamRequest request =
          ReadStreamRequest.newBuilder().setStreamId(streamId).setMaxRecordCount(1).build();
      scan.processSingleStream(await(store.readStream(request)).getHead(), this);
      return;
    }
    ListStreamsRequest.Builder filter = ListStreamsRequest.newBuilder().setStreamType(streamType);
    if (streamType.isEmpty() && targets.getStreamTypes().size() == 1) {
      filter.setStreamType(job.getTargets(0).getStreamType());
    }
    if (replaysLastSegmentOnly()) {
      filter.addAllLogicVersions(targets.createFilter().getLogicVersionsList());
    }
    if (job.getOpenOnly()) {
      filter.addStatuses(StreamStatus.STREAM_OPEN);
    }
    scan.setMinDuration(Duration.ofMillis(job.getMinDurationMs()));
    scan.processStreams(filter.build(), this);
  }

  private boolean replaysLastSegmentOnly() {
    return job.getWriteSnapshots() || job.getOpenOnly();
  }

  @Override
  public boolean selectsStream(StreamHead head) {
    String streamType = StreamIds.getType(head.getStreamId());
    if (job.getRunningOnly()
        && (head.getStatus() != StreamStatus.STREAM_OPEN || head.hasParking())) {
      return false;
    }
    if (job.getTargetsCount() == 0) {
      return deploymentsByType.containsKey(streamType);
    }
    boolean hasEarlierSegments =
        head.getMigrated()
            && !replaysLastSegmentOnly()
            && targets.getStreamTypes().contains(streamType);
    return hasEarlierSegments || !targets.getRelease(head).isEmpty();
  }

  @Override
  public long getMaxBatchRecordCount() {
    return MAX_BATCH_RECORD_COUNT;
  }

  @Override
  public StreamResult processStream(StreamHead head) {
    try {
      return processStreams(List.of(head)).getFirst();
    } catch (PinlogException e) {
      // A release that cannot be loaded has not diverged.
      if (!HistoryReplayer.isReplayFailure(e)
          || e.getCode() == ErrorCode.RELEASE_REFUSED
          || Baselines.isUncompared(e)) {
        throw e;
      }
      if (job.getReportOnly()) {
        return StreamResult.createDivergence(head);
      }
      return replayDivergedStream(head)
          .or(() -> verifyReplayableSegments(head).filter(result -> result.failure() != null))
          .orElseThrow(() -> e);
    }
  }

  /** Replays the segments that have not diverged. The result is empty if none has diverged. */
  private Optional<StreamResult> replayDivergedStream(StreamHead head) {
    String streamId = head.getStreamId();
    // A rollback may have completed since the job started.
    indexDeployments(await(store.getPartitionConfiguration(groupId)));
    DivergenceCheck check = new DivergenceCheck(context, streamId);
    List<StreamRecord> segments = check.listSegments();
    Set<Long> divergedPositions = new HashSet<>();
    for (StreamRecord start : replaysLastSegmentOnly() ? List.of(segments.getLast()) : segments) {
      VersionAssignment assignment = findAssignment(streamId, start.getPin());
      if (assignment != null && check.isDiverged(start, assignment, job.getRetiredRelease())) {
        divergedPositions.add(start.getPosition());
      }
    }
    if (divergedPositions.isEmpty()) {
      return Optional.empty();
    }
    StreamResult divergence = StreamResult.createDivergence(head);
    if (replaysLastSegmentOnly()) {
      return Optional.of(divergence);
    }
    if (job.getFromSnapshots()
        && segments.getLast().getPosition() == head.getPinPosition()
        && divergedPositions.contains(head.getPinPosition())) {
      List<FieldChange> changes =
          FieldChanges.listUnaccepted(
              check.listFinalizationChanges(segments.getLast(), createBaselines(head)),
              listRequestedFields(head));
      if (!changes.isEmpty()) {
        return Optional.of(
            StreamResult.createFailure(
                Failures.createFailure(
                    ErrorCode.RELEASE_REFUSED, FieldChanges.describeQueryMismatch(head, changes))));
      }
    }
    StreamResult others = verifyStreams(List.of(head), divergedPositions).getFirst();
    return Optional.of(
        others.failure() != null ? others : divergence.withFieldChanges(others.fieldChanges()));
  }

  @Override
  public List<StreamResult> processStreams(List<StreamHead> heads) {
    if (replaysLastSegmentOnly()) {
      // The release has verified the records that its own earlier snapshot covers.
      List<ReplaySummary> summaries = prepareStreams(heads);
      Multimap<String, StreamRecord> storedStates = readStoredStates(summaries);
      return summaries.stream()
          .map(
              summary ->
                  checkStream(summary, summary.head().getNextPosition(), storedStates, Set.of()))
          .toList();
    } else if (job.getFromSnapshots()) {
      try {
        return continueVerification(heads);
      } catch (PinlogException e) {
        // A closed stream's state need not have a snapshot, so only a whole replay can refuse it.
        if (heads.size() > 1 || !HistoryReplayer.isReplayFailure(e) || Baselines.isUncompared(e)) {
          throw e;
        }
      }
    }
    return verifyStreams(heads, Set.of());
  }

  private List<ReplaySummary> prepareStreams(List<StreamHead> heads) {
    if (!job.getDryRun()) {
      heads.forEach(
          head ->
              context
                  .getSnapshotAdvancer()
                  .advanceSnapshot(groupId, head, targets.getRelease(head)));
    }
    List<ReplaySummary> summaries =
        context.prepareStreams(
            WorkerContext.Preparation.createAll(heads, targets), this::createBaselines);
    if (!job.getDryRun()) {
      summaries.forEach(snapshots::addSnapshot);
    }
    return summaries;
  }

  /** Replays each last segment from its target's snapshot, and every other segment whole. */
  private List<StreamResult> continueVerification(List<StreamHead> heads) {
    List<StreamHead> pinned =
        heads.stream().filter(head -> !targets.getRelease(head).isEmpty()).toList();
    List<ReplaySummary> prepared = prepareStreams(pinned);
    Map<String, ReplaySummary> lastSegments = new HashMap<>();
    for (int index = 0; index < pinned.size(); index++) {
      StreamHead head = prepared.get(index).head();
      // A stream that has migrated since it was listed was not replayed.
      if (head.getPin().getLogicVersion() == pinned.get(index).getPin().getLogicVersion()) {
        lastSegments.put(head.getStreamId(), prepared.get(index));
      }
    }
    Function<String, Long> verifiedStart =
        streamId ->
            Optional.ofNullable(lastSegments.get(streamId))
                .map(summary -> summary.head().getPinPosition())
                .orElse(-1L);
    Map<String, ReplaySummary> summaries = new HashMap<>(lastSegments);
    Multimap<String, StreamRecord> storedStates =
        Multimaps.synchronizedMultimap(ArrayListMultimap.create());
    context
        .verifyStreams(
            heads.stream()
                .map(StreamHead::getStreamId)
                .filter(streamId -> verifiedStart.apply(streamId) != 0)
                .toList(),
            collectStoredStates(
                storedStates,
                (streamId, start) ->
                    start.getPosition() == verifiedStart.apply(streamId)
                        ? ByteString.EMPTY
                        : selectRelease(streamId, start.getPin())),
            head ->
                head.getPinPosition() == verifiedStart.apply(head.getStreamId())
                    ? Baselines.NONE
                    : createBaselines(head))
        .forEach(
            summary ->
                summaries.merge(summary.head().getStreamId(), summary, ReplayTask::mergeSummaries));
    return heads.stream()
        .map(head -> requireNonNull(summaries.get(head.getStreamId())))
        .map(
            summary ->
                checkStream(summary, summary.head().getNextPosition(), storedStates, Set.of()))
        .toList();
  }

  private static ReplaySummary mergeSummaries(ReplaySummary lastSegment, ReplaySummary others) {
    return new ReplaySummary(
        lastSegment.head(),
        lastSegment.recordCount(),
        lastSegment.snapshot(),
        Stream.concat(lastSegment.fieldChanges().stream(), others.fieldChanges().stream()).toList(),
        lastSegment.queryMismatch() != null ? lastSegment.queryMismatch() : others.queryMismatch());
  }

  /** Skips the segments that start at {@code skippedPositions}. */
  private List<StreamResult> verifyStreams(List<StreamHead> heads, Set<Long> skippedPositions) {
    Multimap<String, StreamRecord> storedStates =
        Multimaps.synchronizedMultimap(ArrayListMultimap.create());
    return context
        .verifyStreams(
            Lists.transform(heads, StreamHead::getStreamId),
            collectStoredStates(
                storedStates,
                (streamId, start) ->
                    skippedPositions.contains(start.getPosition())
                        ? ByteString.EMPTY
                        : selectRelease(streamId, start.getPin())),
            this::createBaselines)
        .stream()
        .map(summary -> checkStream(summary, summary.recordCount(), storedStates, skippedPositions))
        .toList();
  }

  /** Makes {@code releaseBySegment} add each record that stores a state to {@code storedStates}. */
  private static BiFunction<String, StreamRecord, ByteString> collectStoredStates(
      Multimap<String, StreamRecord> storedStates,
      BiFunction<String, StreamRecord, ByteString> releaseBySegment) {
    return (streamId, start) -> {
      if (start.getPosition() > 0) {
        // The state can be large, and is read again if it is compared.
        storedStates.put(streamId, removeState(start));
      }
      return releaseBySegment.apply(streamId, start);
    };
  }

  private static StreamRecord removeState(StreamRecord start) {
    return StreamRecord.newBuilder()
        .setKind(start.getKind())
        .setPosition(start.getPosition())
        .setPin(start.getPin())
        .setRelease(start.getRelease())
        .build();
  }

  /** Returns the record with which the last segment of each compared stream begins, except at 0. */
  private Multimap<String, StreamRecord> readStoredStates(List<ReplaySummary> summaries) {
    Map<String, CompletableFuture<StreamRecord>> startsByStreamId = new HashMap<>();
    for (ReplaySummary summary : summaries) {
      StreamHead head = summary.head();
      if (head.getPinPosition() > 0 && comparesStoredStates(createBaselines(head))) {
        startsByStreamId.put(
            head.getStreamId(),
            store
                .readRecord(head.getStreamId(), head.getPinPosition())
                .thenApply(ReplayTask::removeState));
      }
    }
    Multimap<String, StreamRecord> storedStates = ArrayListMultimap.create();
    startsByStreamId.forEach((streamId, start) -> storedStates.put(streamId, await(start)));
    return storedStates;
  }

  private boolean comparesStoredStates(Baselines compared) {
    return !job.getReportOnly() && !compared.listShadows().isEmpty();
  }

  /**
   * Returns whether a target must compute the state in {@code start} again. One migration covers
   * every stream of a version, so it is repeated only if the code has changed.
   */
  private boolean needsComparison(String streamId, StreamRecord start) {
    boolean isReset = start.getKind() == RecordKind.RESET;
    if (!isReset && start.getKind() != RecordKind.MIGRATED) {
      return false;
    }
    ByteString release = targets.getRelease(streamId, start.getPin());
    if (release.isEmpty() || release.equals(start.getRelease())) {
      return false;
    }
    Baselines compared = createBaselines(streamId, start);
    String streamType = StreamIds.getType(streamId);
    int version = start.getPin().getLogicVersion();
    return comparesStoredStates(compared)
        && (isReset
            || compared.listShadows().stream()
                .map(older -> new Succession(older, release, streamType, version))
                .anyMatch(this::mayChangeMeaning));
  }

  private boolean mayChangeMeaning(Succession succession) {
    Boolean isChanged = migrationChanges.get(succession);
    if (isChanged == null) {
      try {
        isChanged =
            MigrationChanges.mayChangeMeaning(
                context.getRelease(succession.older()),
                context.getRelease(succession.newer()),
                succession.streamType(),
                succession.logicVersion());
      } catch (PinlogException e) {
        if (!HistoryReplayer.isReplayFailure(e)) {
          throw e;
        }
        // The comparison reports a release that cannot be loaded.
        isChanged = true;
      }
      migrationChanges.put(succession, isChanged);
    }
    return isChanged;
  }

  private Baselines createBaselines(String streamId, StreamRecord start) {
    long position = start.getPosition();
    return createBaselines(
        HistoryReplayer.createHead(streamId, start.getPin(), position, position + 1));
  }

  /**
   * Describes the first reset or migration whose state a target may misread. That includes
   * discarded ones and those of a closed stream, because a later reset can restore their states.
   */
  private @Nullable String findStateMismatch(StreamHead head, Set<Long> skippedPositions) {
    if (job.getTargetsCount() == 0) {
      return null;
    }
    String streamId = head.getStreamId();
    Iterator<StreamRecord> records =
        store.scanRecords(streamId, 0).limit(head.getPinPosition() + 1).iterator();
    SegmentIndex segments = new SegmentIndex(streamId);
    while (records.hasNext()) {
      StreamRecord start = records.next();
      segments.addRecord(start);
      long position = start.getPosition();
      if (skippedPositions.contains(position) || !needsComparison(streamId, start)) {
        continue;
      }
      ByteString release = targets.getRelease(streamId, start.getPin());
      Baselines compared = createBaselines(streamId, start);
      Deployment deployment = requireNonNull(deploymentsByType.get(StreamIds.getType(streamId)));
      List<FieldChange> changes =
          context.compareResetState(deployment, segments, start, release, compared);
      if (!changes.isEmpty()) {
        return "Stream %s at position %d: a %s has stored a state that the new release computes otherwise, in %s, but it would continue from the stored one. If a field has a new meaning, raise the state's @Schema version and add an upcaster. To keep the stored values, pass --accept-change %s"
            .formatted(
                streamId,
                position,
                start.getKind() == RecordKind.RESET ? "reset" : "migration",
                FieldChanges.describeChanges(changes),
                FieldChanges.joinPaths(changes));
      }
    }
    return null;
  }

  /** A finalization compares with every shadow, which covers the deferred ones too. */
  private Baselines createBaselines(StreamHead head) {
    Baselines compared =
        job.getFromSnapshots() && !targets.getRelease(head).isEmpty()
            ? Baselines.fromAssignment(
                requireNonNull(findAssignment(head.getStreamId(), head.getPin())),
                job.getOpenOnly(),
                () -> store.scanRecords(head.getStreamId(), 0).limit(head.getNextPosition()))
            : Baselines.fromRelease(baselines.getRelease(head));
    return compared.withRequestedFields(listRequestedFields(head));
  }

  private List<String> listRequestedFields(StreamHead head) {
    if (job.getReportOnly()) {
      return List.of(FieldChanges.ROOT_PATH);
    }
    String streamType = StreamIds.getType(head.getStreamId());
    for (TargetCheck check : job.getTargetChecksList()) {
      if (check.getLogicVersion() == head.getPin().getLogicVersion()
          && check.getStreamType().equals(streamType)) {
        return check.getAcceptedFieldsList();
      }
    }
    return job.getAcceptedFieldsList();
  }

  private ByteString selectRelease(String streamId, Pin pin) {
    return job.getTargetsCount() == 0
        ? getServingRelease(streamId, pin)
        : targets.getRelease(streamId, pin);
  }

  private StreamResult checkStream(
      ReplaySummary summary,
      long recordCount,
      Multimap<String, StreamRecord> storedStates,
      Set<Long> skippedPositions) {
    String streamId = summary.head().getStreamId();
    String mismatch = summary.queryMismatch();
    if (mismatch == null
        && storedStates.get(streamId).stream()
            .anyMatch(
                start -> start.getKind() == RecordKind.RESET || needsComparison(streamId, start))) {
      mismatch = findStateMismatch(summary.head(), skippedPositions);
    }
    StreamResult result =
        mismatch == null
            ? StreamResult.createSuccess(recordCount)
            : StreamResult.createFailure(
                Failures.createFailure(ErrorCode.RELEASE_REFUSED, mismatch));
    return result.withFieldChanges(summary.fieldChanges());
  }

  @Override
  public boolean isUnreplayable(StreamHead head, PinlogException failure) {
    if (Baselines.isUncompared(failure)) {
      return job.getSkipUncompared() && canReplayWithoutComparison(head);
    }
    return HistoryReplayer.isReplayFailure(failure)
        && verifyReplayableSegments(head).filter(result -> result.failure() == null).isPresent();
  }

  /** The failed comparison has followed the replay of the last segment, but not of the others. */
  private boolean canReplayWithoutComparison(StreamHead head) {
    if (replaysLastSegmentOnly() || head.getPinPosition() == 0) {
      return true;
    }
    DivergenceCheck check = new DivergenceCheck(context, head.getStreamId());
    return check.listSegments().stream()
        .allMatch(
            start -> check.canReplay(start, selectRelease(head.getStreamId(), start.getPin())));
  }

  /** Skips the segments that the previous release fails on. Empty if none may be skipped. */
  private Optional<StreamResult> verifyReplayableSegments(StreamHead head) {
    String streamId = head.getStreamId();
    if (!previousTargets.getStreamTypes().contains(StreamIds.getType(streamId))) {
      return Optional.empty();
    }
    DivergenceCheck check = new DivergenceCheck(context, streamId);
    List<StreamRecord> segments = check.listSegments();
    // An open stream depends on its last segment.
    Set<Long> skippedPositions =
        segments.stream()
            .limit(segments.size() - (head.getStatus() == StreamStatus.STREAM_OPEN ? 1L : 0L))
            .filter(
                start ->
                    !check.canReplay(start, previousTargets.getRelease(streamId, start.getPin())))
            .filter(
                start -> {
                  VersionAssignment assignment = findAssignment(streamId, start.getPin());
                  return assignment == null || !check.canFormerShadowReplay(start, assignment);
                })
            .map(StreamRecord::getPosition)
            .collect(Collectors.toSet());
    try {
      return skippedPositions.isEmpty()
          ? Optional.empty()
          : Optional.of(verifyStreams(List.of(head), skippedPositions).getFirst());
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      return Optional.of(StreamResult.createFailure(e.getFailure()));
    }
  }

  @Override
  public void flushResults() {
    snapshots.flushSnapshots();
  }

  @Override
  public boolean stopsOnFailure() {
    return job.getStopOnMismatch();
  }

  private ByteString getServingRelease(String streamId, Pin pin) {
    VersionAssignment assignment = findAssignment(streamId, pin);
    if (assignment == null) {
      // The version may have been deployed after the job started.
      indexDeployments(await(store.getPartitionConfiguration(groupId)));
      assignment = findAssignment(streamId, pin);
    }
    if (assignment == null) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Stream %s: no release implements logic version %d"
              .formatted(streamId, pin.getLogicVersion()));
    }
    return assignment.getRelease();
  }

  private @Nullable VersionAssignment findAssignment(String streamId, Pin pin) {
    String streamType = StreamIds.getType(streamId);
    return Deployments.findReplayAssignment(
        requireNonNull(deploymentsByType.get(streamType)), streamType, pin.getLogicVersion());
  }

  private void indexDeployments(PartitionState state) {
    for (ApplicationOwnership application : state.getApplicationsList()) {
      Deployment deployment = application.getDeploymentsList().getLast();
      deployment
          .getStreamTypesList()
          .forEach(
              type ->
                  deploymentsByType.merge(
                      type.getStreamType(),
                      deployment,
                      (known, read) ->
                          read.getGeneration() > known.getGeneration() ? read : known));
    }
  }
}
