package io.pinlog.worker.deploy.job;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.extension.ReplaySummary;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.HistoryReplayer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Replays histories to verify them, or to write a release's snapshots before a takeover. */
final class ReplayTask implements StreamTask {
  private static final int MAX_SNAPSHOT_BATCH_BYTES = 64 << 10;

  /** About one response of the store, and 2 ms of one core. */
  private static final int MAX_BATCH_RECORD_COUNT = 400;

  private final WorkerContext context;
  private final StoreClient store;
  private final int groupId;
  private final ReplayJob job;
  private final Map<String, Map<Integer, ByteString>> targetsByType;
  private final Map<String, Map<Integer, ByteString>> previousTargetsByType;
  private final Map<String, Deployment> deploymentsByType = new ConcurrentHashMap<>();
  private final Lock snapshotLock = new ReentrantLock();
  private final List<Snapshot> unwrittenSnapshots = new ArrayList<>();
  private int unwrittenBytes;

  ReplayTask(WorkerContext context, int groupId, ReplayJob job) {
    this.context = context;
    this.groupId = groupId;
    this.job = job;
    store = new StoreClient(context.getExecutor());
    targetsByType = indexTargets(job.getTargetsList());
    previousTargetsByType = indexTargets(job.getPreviousTargetsList());
  }

  private static Map<String, Map<Integer, ByteString>> indexTargets(List<VersionRelease> targets) {
    Map<String, Map<Integer, ByteString>> index = new HashMap<>();
    for (VersionRelease target : targets) {
      index
          .computeIfAbsent(target.getStreamType(), type -> new HashMap<>())
          .put(target.getLogicVersion(), target.getRelease());
    }
    return index;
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
    if (streamType.isEmpty() && targetsByType.size() == 1) {
      filter.setStreamType(job.getTargets(0).getStreamType());
    }
    if (job.getWriteSnapshots()) {
      filter.addAllLogicVersions(
          job.getTargetsList().stream().map(VersionRelease::getLogicVersion).distinct().toList());
    }
    scan.processStreams(filter.build(), this);
  }

  @Override
  public boolean selectsStream(StreamHead head) {
    String streamType = StreamIds.getType(head.getStreamId());
    if (job.getRunningOnly()
        && (head.getStatus() != StreamStatus.STREAM_OPEN || head.hasParking())) {
      return false;
    }
    if (targetsByType.isEmpty()) {
      return deploymentsByType.containsKey(streamType);
    }
    boolean hasEarlierSegments =
        head.getMigrated() && !job.getWriteSnapshots() && targetsByType.containsKey(streamType);
    return hasEarlierSegments || !getTargetRelease(streamType, head.getPin()).isEmpty();
  }

  @Override
  public long getMaxBatchRecordCount() {
    return MAX_BATCH_RECORD_COUNT;
  }

  @Override
  public long processStream(StreamHead head) {
    return processStreams(List.of(head)).getFirst();
  }

  @Override
  public List<Long> processStreams(List<StreamHead> heads) {
    if (!job.getWriteSnapshots()) {
      return context
          .verifyStreams(
              Lists.transform(heads, StreamHead::getStreamId),
              (streamId, pin) ->
                  targetsByType.isEmpty()
                      ? getServingRelease(streamId, pin)
                      : getTargetRelease(StreamIds.getType(streamId), pin))
          .stream()
          .map(ReplaySummary::recordCount)
          .toList();
    }
    List<Long> recordCounts = new ArrayList<>();
    for (ReplaySummary summary :
        context.prepareStreams(heads.stream().map(this::createPreparation).toList())) {
      Snapshot snapshot = summary.snapshot();
      if (snapshot != null && !job.getDryRun()) {
        bufferSnapshot(snapshot);
      }
      // The release has verified the records that its own earlier snapshot covers.
      recordCounts.add(summary.head().getNextPosition());
    }
    return recordCounts;
  }

  private WorkerContext.Preparation createPreparation(StreamHead head) {
    ByteString release = getTargetRelease(StreamIds.getType(head.getStreamId()), head.getPin());
    return new WorkerContext.Preparation(
        head.getStreamId(), head.getPin().getLogicVersion(), release);
  }

  @Override
  public boolean isUnreplayable(StreamHead head, PinlogException failure) {
    Map<Integer, ByteString> previousReleases =
        previousTargetsByType.get(StreamIds.getType(head.getStreamId()));
    if (previousReleases == null
        || head.getStatus() == StreamStatus.STREAM_OPEN
        || !HistoryReplayer.isReplayFailure(failure)) {
      return false;
    }
    try {
      context.verifyStream(
          head.getStreamId(),
          pin -> previousReleases.getOrDefault(pin.getLogicVersion(), ByteString.EMPTY));
      return false;
    } catch (PinlogException e) {
      if (e.isRetryable()) {
        throw e;
      }
      return HistoryReplayer.isReplayFailure(e);
    }
  }

  @Override
  public void flushResults() {
    snapshotLock.lock();
    try {
      if (!unwrittenSnapshots.isEmpty()) {
        List<Snapshot> batch = List.copyOf(unwrittenSnapshots);
        unwrittenSnapshots.clear();
        unwrittenBytes = 0;
        Waits.retryAction(context.getEnvironment(), () -> await(store.putSnapshots(batch)));
      }
    } finally {
      snapshotLock.unlock();
    }
  }

  @Override
  public boolean stopsOnFailure() {
    return job.getStopOnMismatch();
  }

  /** One small batch at a time is in the partition's log, so that steps do not queue behind it. */
  private void bufferSnapshot(Snapshot snapshot) {
    snapshotLock.lock();
    try {
      if (unwrittenBytes + snapshot.getSerializedSize() > MAX_SNAPSHOT_BATCH_BYTES) {
        flushResults();
      }
      unwrittenSnapshots.add(snapshot);
      unwrittenBytes += snapshot.getSerializedSize();
    } finally {
      snapshotLock.unlock();
    }
  }

  private ByteString getTargetRelease(String streamType, Pin pin) {
    return targetsByType
        .getOrDefault(streamType, Map.of())
        .getOrDefault(pin.getLogicVersion(), ByteString.EMPTY);
  }

  private ByteString getServingRelease(String streamId, Pin pin) {
    VersionAssignment assignment = findAssignment(streamId, pin);
    if (assignment == null) {
      // The version may have been deployed after the job started.
      indexDeployments(await(store.getPartitionState(groupId)));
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
