package io.pinlog.worker.deploy.job;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.api.v1.ReplicaReplayJob;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.replay.ReplicaJobs;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays a partition's streams on its leader and, if that is slow, on the other replicas that have
 * finished their own partitions. The leader stops while a replica is ahead, which leaves its CPU
 * time to steps, and takes the first result (journal/takeover-tail.md).
 *
 * <p>Only the leader can refuse a rollout: it replays the first stream that a replica fails on.
 */
final class RedundantReplay {
  private static final Logger LOG = LoggerFactory.getLogger(RedundantReplay.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Earlier estimates include the loading of the release. */
  private static final Duration MIN_LOCAL_DURATION = Duration.ofSeconds(2);

  /** With less remaining, a replica would finish no sooner. */
  private static final Duration MIN_REMAINING_DURATION = Duration.ofSeconds(3);

  /** The leader continues from a replica's checkpoint if that has not advanced for this long. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  private record LocalScan(
      StreamScan scan, ExecutorService threads, CompletableFuture<JobProgress> result) {}

  private final WorkerContext context;
  private final WorkerEnvironment environment;
  private final String jobId;
  private final Semaphore batchPermits;
  private final Set<String> checkedStreamIds = new HashSet<>();
  private ReplicaReplayJob job;

  /** Null while a replica is ahead. */
  private volatile @Nullable LocalScan local;

  /** Where the next local scan starts. */
  private volatile JobProgress checkpoint;

  private long checkpointNanos;

  /** {@code job} needs no {@code min_applied_index}. */
  RedundantReplay(
      WorkerContext context,
      String jobId,
      ReplicaReplayJob job,
      JobProgress checkpoint,
      Semaphore batchPermits) {
    this.context = context;
    this.jobId = jobId;
    this.job = job;
    this.checkpoint = StreamScan.markUncounted(checkpoint);
    this.batchPermits = batchPermits;
    environment = context.getEnvironment();
  }

  /** Any thread may call it. */
  JobProgress getLiveProgress() {
    LocalScan current = local;
    return current == null ? checkpoint : current.scan().getLiveProgress();
  }

  /** Blocks until every stream has been replayed, and returns the outcome. */
  JobProgress replayStreams() {
    long startNanos = environment.getNanoTime();
    job = job.toBuilder().setMinAppliedIndex(readAppliedIndex()).build();
    startLocalScan();
    try (ReplicaJobs replicas =
        context.getSnapshotAdvancer().createReplicaJobs(job.getGroupId(), jobId)) {
      while (true) {
        LocalScan current = local;
        CompletableFuture<JobProgress> result =
            current == null ? new CompletableFuture<>() : current.result();
        Waits.awaitCompletion(environment, result, POLL_INTERVAL);
        if (result.isDone()) {
          return await(result);
        }
        if (isSlow(environment.getNanoTime() - startNanos)) {
          replicas.startJobs(createRequest());
        }
        for (JobProgress report : replicas.pollJobs(createRequest())) {
          if (report.getFailureCount() == 0 && report.getFinished()) {
            LOG.info("Partition {}: another replica has completed {}", job.getGroupId(), jobId);
            return report;
          } else if (report.getFailureCount() == 0) {
            adoptIfAhead(report);
          } else if (checkedStreamIds.add(report.getFailures(0).getStreamId())) {
            Optional<JobProgress> refusal = confirmFailure(report.getFailures(0).getStreamId());
            if (refusal.isPresent()) {
              return refusal.get();
            }
          }
        }
        if (local == null
            && (!replicas.hasRunningJob()
                || environment.getNanoTime() - checkpointNanos > STALL_TIMEOUT.toNanos())) {
          startLocalScan();
        }
      }
    } finally {
      checkpoint = getLiveProgress();
      stopLocalScan();
    }
  }

  /** Only the jobs of rollouts are copied, unless their operator has slowed them down. */
  private boolean isSlow(long elapsedNanos) {
    LocalScan current = local;
    return current != null
        && (job.getReplay().getWriteSnapshots() || job.getReplay().getFromSnapshots())
        && job.getReplay().getStreamId().isEmpty()
        && job.getReplay().getMinDurationMs() == 0
        && elapsedNanos >= MIN_LOCAL_DURATION.toNanos()
        && current.scan().estimateRemainingMs() >= MIN_REMAINING_DURATION.toMillis();
  }

  /** A replica at this index has every record that the job must verify. */
  private long readAppliedIndex() {
    StoreClient store = new StoreClient(context.getExecutor());
    return Waits.retryOperation(
            environment, () -> await(store.getPartitionConfiguration(job.getGroupId())))
        .getAppliedIndex();
  }

  private JobRequest createRequest() {
    return JobRequest.newBuilder().setReplicaReplay(job).setCheckpoint(getLiveProgress()).build();
  }

  private void adoptIfAhead(JobProgress report) {
    if (countStreams(report) > countStreams(getLiveProgress())) {
      checkpoint = report;
      checkpointNanos = environment.getNanoTime();
      stopLocalScan();
    }
  }

  private static long countStreams(JobProgress progress) {
    return progress.getScannedCount() + progress.getUncheckpointedStreamCount();
  }

  /** Returns the job's outcome if the stream fails here too, and that failure ends the job. */
  private Optional<JobProgress> confirmFailure(String streamId) {
    if (!job.getReplay().getStopOnMismatch()) {
      return Optional.empty();
    }
    // The scan's batches would take turns with this stream.
    checkpoint = getLiveProgress();
    stopLocalScan();
    LocalScan check =
        startScan(
            job.getReplay().toBuilder().setStreamId(streamId).build(),
            JobProgress.getDefaultInstance());
    try {
      JobProgress outcome = await(check.result());
      if (outcome.getFailureCount() > 0) {
        return Optional.of(outcome);
      }
    } catch (PinlogException e) {
      LOG.debug("Job {}: cannot replay {} ahead of the scan", jobId, streamId, e);
    } finally {
      check.threads().shutdownNow();
    }
    startLocalScan();
    return Optional.empty();
  }

  private void startLocalScan() {
    local = startScan(job.getReplay(), checkpoint);
  }

  private LocalScan startScan(ReplayJob replay, JobProgress start) {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    WorkerContext source =
        HistoryReplayer.PREFERS_LINK
            ? context.withLocalReplica(job.getGroupId(), job.getMinAppliedIndex())
            : context;
    StreamScan scan =
        new StreamScan(source, job.getGroupId(), job.getSlots(), batchPermits, threads, start);
    ReplayTask task = new ReplayTask(source, job.getGroupId(), replay);
    return new LocalScan(
        scan,
        threads,
        CompletableFuture.supplyAsync(
            () -> {
              task.replayStreams(scan);
              return scan.getProgress();
            },
            threads));
  }

  private void stopLocalScan() {
    LocalScan current = local;
    local = null;
    if (current != null) {
      current.threads().shutdownNow();
    }
  }
}
