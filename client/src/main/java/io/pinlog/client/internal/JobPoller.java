package io.pinlog.client.internal;

import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.Response;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Runs one job on several partitions and sums their progress. Each poll carries the partition's
 * last progress, so the job resumes there after a failover or a split. Not thread-safe; blocks.
 */
public final class JobPoller {
  /** The most failures that a {@link JobProgress} describes. All are counted. */
  public static final int MAX_REPORTED_FAILURES = 10;

  private final RequestExecutor executor;
  private final JobRequest job;
  private final Map<Integer, GroupInfo> partitionsByGroup = new HashMap<>();
  private final Map<Integer, JobProgress> progressByGroup = new TreeMap<>();

  public JobPoller(RequestExecutor executor, JobRequest job, List<GroupInfo> partitions) {
    this.executor = executor;
    this.job = job;
    for (GroupInfo partition : partitions) {
      partitionsByGroup.put(partition.getGroupId(), partition);
      progressByGroup.put(partition.getGroupId(), JobProgress.getDefaultInstance());
    }
  }

  /**
   * Polls every unfinished partition once. Partitions delay their answer while they run, so the
   * caller needs no pause. After an exception, another call continues the job.
   */
  public JobProgress pollPartitions() {
    sendRequests(job).forEach(this::recordResponse);
    return sumProgress(progressByGroup.values());
  }

  public long countUnfinishedPartitions() {
    return progressByGroup.values().stream().filter(progress -> !progress.getFinished()).count();
  }

  /** Asks unfinished partitions to stop. If a request is lost, its job expires instead. */
  public void cancelJob() {
    sendRequests(job.toBuilder().setCancel(Empty.getDefaultInstance()).build());
  }

  private void recordResponse(int groupId, CompletableFuture<Response> response) {
    try {
      progressByGroup.put(groupId, BlockingCalls.awaitResult(response).getDeploy().getJob());
    } catch (PinlogException e) {
      if (!Partitions.hasSplit(e, getPartition(groupId).getSlots())) {
        throw e;
      }
      splitJob(getPartition(groupId));
    }
  }

  /** Both halves continue from the cursor, which is a stream key. The parent keeps the counts. */
  private void splitJob(GroupInfo parent) {
    JobProgress progress = Objects.requireNonNull(progressByGroup.remove(parent.getGroupId()));
    String streamId = job.getReplay().getStreamId();
    for (GroupInfo half : Splits.listHalves(parent)) {
      if (streamId.isEmpty() || Slots.containsSlot(half.getSlots(), Slots.computeSlot(streamId))) {
        partitionsByGroup.put(half.getGroupId(), half);
        progressByGroup.put(half.getGroupId(), progress);
      }
      progress = JobProgress.newBuilder().setCursor(progress.getCursor()).build();
    }
  }

  private GroupInfo getPartition(int groupId) {
    return Objects.requireNonNull(partitionsByGroup.get(groupId));
  }

  /** Sums the progress of scans that have no stream in common. */
  public static JobProgress sumProgress(Collection<JobProgress> scans) {
    JobProgress.Builder sum = JobProgress.newBuilder().setFinished(true);
    for (JobProgress progress : scans) {
      sum.setFinished(sum.getFinished() && progress.getFinished())
          .setStreamCount(
              sum.getStreamCount()
                  + progress.getStreamCount()
                  + progress.getUncheckpointedStreamCount())
          .setRecordCount(
              sum.getRecordCount()
                  + progress.getRecordCount()
                  + progress.getUncheckpointedRecordCount())
          .setFailureCount(sum.getFailureCount() + progress.getFailureCount())
          .setScannedCount(
              sum.getScannedCount()
                  + progress.getScannedCount()
                  + progress.getUncheckpointedStreamCount())
          .setCounting(sum.getCounting() || progress.getCounting())
          .setEstimatedScanCount(sum.getEstimatedScanCount() + progress.getEstimatedScanCount())
          .setEstimatedRemainingMs(
              Math.max(sum.getEstimatedRemainingMs(), progress.getEstimatedRemainingMs()));
      progress.getFailuresList().stream()
          .limit(MAX_REPORTED_FAILURES - sum.getFailuresCount())
          .forEach(sum::addFailures);
      sum.setUnreplayableCount(sum.getUnreplayableCount() + progress.getUnreplayableCount());
      progress.getUnreplayableStreamIdsList().stream()
          .limit(MAX_REPORTED_FAILURES - sum.getUnreplayableStreamIdsCount())
          .forEach(sum::addUnreplayableStreamIds);
      sum.setDivergedCount(sum.getDivergedCount() + progress.getDivergedCount());
      progress.getDivergedStreamIdsList().stream()
          .limit(MAX_REPORTED_FAILURES - sum.getDivergedStreamIdsCount())
          .forEach(sum::addDivergedStreamIds);
      progress.getFieldChangesList().forEach(change -> FieldChanges.addChange(sum, change));
    }
    return sum.setEstimatedScanCount(
            sum.getCounting() ? 0 : Math.max(sum.getEstimatedScanCount(), sum.getScannedCount()))
        .build();
  }

  /** Sends {@code request} to each unfinished partition, and returns the results by group ID. */
  private Map<Integer, CompletableFuture<Response>> sendRequests(JobRequest request) {
    FanOutRequest.Builder fanOut = FanOutRequest.newBuilder();
    fanOut.getTemplateBuilder().getDeployBuilder().setJob(request);
    progressByGroup.forEach(
        (groupId, progress) -> {
          if (!progress.getFinished()) {
            fanOut
                .addVariantsBuilder()
                .setGroupId(groupId)
                .setPartitionSlots(getPartition(groupId).getSlots())
                .getDeployBuilder()
                .getJobBuilder()
                .setCheckpoint(progress);
          }
        });
    Iterator<CompletableFuture<Response>> results = executor.executeAll(fanOut.build()).iterator();
    Map<Integer, CompletableFuture<Response>> resultsByGroup = new TreeMap<>();
    fanOut
        .getVariantsList()
        .forEach(variant -> resultsByGroup.put(variant.getGroupId(), results.next()));
    return resultsByGroup;
  }
}
