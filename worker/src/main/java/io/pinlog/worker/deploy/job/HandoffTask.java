package io.pinlog.worker.deploy.job;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.Deployments;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.HandoffJob;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.Parking;
import io.pinlog.api.v1.SetParkingRequest;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.extension.ReplaySummary;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.VersionReleases;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Moves one partition to a committed deployment, and parks the streams that cannot run in it. */
final class HandoffTask implements StreamTask {
  private final WorkerContext context;
  private final StoreClient store;
  private final int groupId;
  private final HandoffJob job;
  private final Deployment deployment;
  private final VersionReleases restoredTargets;
  private final SnapshotBuffer snapshots;

  HandoffTask(WorkerContext context, int groupId, HandoffJob job) {
    this.context = context;
    this.groupId = groupId;
    this.job = job;
    store = new StoreClient(context.getExecutor());
    snapshots = new SnapshotBuffer(context);
    deployment = job.getDeployment();
    restoredTargets = new VersionReleases(job.getRestoredTargetsList());
  }

  void handOffPartition(StreamScan scan) {
    loadReleases();
    Waits.retryAction(
        context.getEnvironment(),
        () -> await(scan.getPartitionStore().installDeployment(groupId, deployment)));
    Waits.retryAction(
        context.getEnvironment(),
        () ->
            context.awaitOwnership(
                groupId, deployment.getApplication(), deployment.getGeneration()));
    // Fails if a split came before the handoff, which then did not cover the child.
    scan.readPartitionState();
    Set<Integer> versions = new TreeSet<>();
    job.getRestoredTargetsList().forEach(target -> versions.add(target.getLogicVersion()));
    if (job.getPark()) {
      deployment.getStreamTypesList().stream()
          .flatMap(type -> type.getSuspendedVersionsList().stream())
          .forEach(assignment -> versions.add(assignment.getLogicVersion()));
    }
    if (!versions.isEmpty()) {
      scan.processStreams(
          ListStreamsRequest.newBuilder().addAllLogicVersions(versions).build(), this);
    }
  }

  @Override
  public boolean selectsStream(StreamHead head) {
    return head.getStatus() == StreamStatus.STREAM_OPEN
        && (isSuspended(head) ? !head.hasParking() : !restoredTargets.getRelease(head).isEmpty());
  }

  private boolean isSuspended(StreamHead head) {
    StreamTypeDeployment type =
        Deployments.findStreamType(deployment, StreamIds.getType(head.getStreamId()));
    return type != null
        && Deployments.findAssignment(type, head.getPin().getLogicVersion()) == null;
  }

  @Override
  public long getMaxBatchRecordCount() {
    return job.getRestoredTargetsCount() == 0 ? 0 : ReplayTask.MAX_BATCH_RECORD_COUNT;
  }

  @Override
  public List<StreamResult> processStreams(List<StreamHead> heads) {
    return heads.stream().anyMatch(this::isSuspended)
        ? StreamTask.super.processStreams(heads)
        : replayStreams(heads);
  }

  /** The withdrawn release wrote until the handoff, so a preparation's result is outdated. */
  private List<StreamResult> replayStreams(List<StreamHead> heads) {
    heads.forEach(
        head ->
            context
                .getSnapshotAdvancer()
                .advanceSnapshot(groupId, head, restoredTargets.getRelease(head)));
    List<ReplaySummary> summaries =
        context.prepareStreams(
            WorkerContext.Preparation.createAll(heads, restoredTargets), this::createBaselines);
    summaries.forEach(snapshots::addSnapshot);
    return summaries.stream()
        .map(
            summary ->
                StreamResult.createSuccess(summary.head().getNextPosition())
                    .withFieldChanges(summary.fieldChanges()))
        .toList();
  }

  /** Returns the withdrawn release, unless a preparation has compared the query results. */
  private Baselines createBaselines(StreamHead head) {
    VersionAssignment assignment =
        Deployments.findAssignment(
            deployment, StreamIds.getType(head.getStreamId()), head.getPin().getLogicVersion());
    return assignment == null
            || job.getStandbyTargetsCount() > 0
            || assignment.getWithdrawnReleasesCount() == 0
        ? Baselines.NONE
        : Baselines.fromRelease(assignment.getWithdrawnReleasesList().getLast())
            .withRequestedFields(List.of(FieldChanges.ROOT_PATH));
  }

  @Override
  public void flushResults() {
    snapshots.flushSnapshots();
  }

  @Override
  public StreamResult processStream(StreamHead head) {
    if (isSuspended(head)) {
      return StreamResult.createSuccess(parkSuspendedStream(head) ? 1 : 0);
    }
    try {
      return replayStreams(List.of(head)).getFirst();
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      return context.resumeStream(head.getStreamId())
          ? StreamResult.createSuccess(head.getNextPosition())
          : StreamResult.createDivergence(head);
    }
  }

  private boolean parkSuspendedStream(StreamHead listedHead) {
    LoadStreamResponse stream =
        await(
            store.loadStream(
                LoadStreamRequest.newBuilder()
                    .setStreamId(listedHead.getStreamId())
                    .setHeadOnly(true)
                    .build()));
    StreamHead head = stream.getHead();
    // A later generation may serve the version again. Its handoff also fences the request below.
    if (stream.getOwnership().getGeneration() != deployment.getGeneration()
        || !selectsStream(head)) {
      return false;
    }
    Parking.Builder parking =
        Parking.newBuilder()
            .setGeneration(deployment.getGeneration())
            .setTimeMs(context.getEnvironment().getTimeMs())
            .setReason(
                "Logic version %d was withdrawn by `rollback --park`"
                    .formatted(head.getPin().getLogicVersion()));
    await(
        store.setParking(
            SetParkingRequest.newBuilder()
                .setStreamId(head.getStreamId())
                .setEpoch(stream.getOwnership().getEpoch())
                .setExpectedPosition(head.getNextPosition())
                .setParking(parking)
                .build()));
    return true;
  }

  /** Loads the incoming code before the handoff, so that no step waits for a download. */
  private void loadReleases() {
    Stream.concat(job.getStandbyTargetsList().stream(), job.getRestoredTargetsList().stream())
        .map(VersionRelease::getRelease)
        .distinct()
        .forEach(context::getRelease);
    for (StreamTypeDeployment type : deployment.getStreamTypesList()) {
      VersionAssignment assignment =
          Deployments.findAssignment(type, Math.max(type.getStartVersion(), type.getRampVersion()));
      if (assignment != null) {
        context.getRelease(assignment.getRelease());
      }
    }
  }
}
