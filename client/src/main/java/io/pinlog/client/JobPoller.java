package io.pinlog.client;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.DeployRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Runs one job on several partitions and sums their progress. Each poll carries the partition's
 * last progress, so the job resumes there after a failover. Not thread-safe; blocks.
 */
public final class JobPoller {
  /** The most failures that a {@link JobProgress} describes. All are counted. */
  public static final int MAX_REPORTED_FAILURES = 10;

  private final RequestExecutor executor;
  private final JobRequest job;
  private final Map<Integer, JobProgress> progressByGroup = new TreeMap<>();

  public JobPoller(RequestExecutor executor, JobRequest job, List<GroupInfo> partitions) {
    this.executor = executor;
    this.job = job;
    for (GroupInfo partition : partitions) {
      progressByGroup.put(partition.getGroupId(), JobProgress.getDefaultInstance());
    }
  }

  /**
   * Polls every unfinished partition once. Partitions delay their answer while they run, so the
   * caller needs no pause. After an exception, another call continues the job.
   */
  public JobProgress pollPartitions() {
    Map<Integer, CompletableFuture<Response>> responses = new TreeMap<>();
    progressByGroup.forEach(
        (groupId, progress) -> {
          if (!progress.getFinished()) {
            responses.put(groupId, sendRequest(groupId, job.toBuilder().setCheckpoint(progress)));
          }
        });
    responses.forEach(
        (groupId, response) ->
            progressByGroup.put(groupId, Futures.await(response).getDeploy().getJob()));
    return sumProgress();
  }

  /** Asks unfinished partitions to stop. */
  @SuppressWarnings("FutureReturnValueIgnored") // If a request is lost, its job expires instead.
  public void cancelJob() {
    progressByGroup.forEach(
        (groupId, progress) -> {
          if (!progress.getFinished()) {
            sendRequest(groupId, job.toBuilder().setCancel(Empty.getDefaultInstance()));
          }
        });
  }

  private JobProgress sumProgress() {
    JobProgress.Builder sum = JobProgress.newBuilder().setFinished(true);
    for (JobProgress progress : progressByGroup.values()) {
      sum.setFinished(sum.getFinished() && progress.getFinished())
          .setStreamCount(sum.getStreamCount() + progress.getStreamCount())
          .setRecordCount(sum.getRecordCount() + progress.getRecordCount())
          .setFailureCount(sum.getFailureCount() + progress.getFailureCount())
          .setScannedCount(sum.getScannedCount() + progress.getScannedCount())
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
    }
    return sum.build();
  }

  private CompletableFuture<Response> sendRequest(int groupId, JobRequest.Builder request) {
    return executor.execute(
        Request.newBuilder()
            .setGroupId(groupId)
            .setDeploy(DeployRequest.newBuilder().setJob(request))
            .build());
  }
}
