package io.pinlog.worker.deploy.job;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffJob;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.api.v1.ReplicaReplayJob;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamFailure;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.stream.Standby;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The jobs that this worker runs for the partitions that its node leads or follows. Thread-safe.
 */
public final class PartitionJobs implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionJobs.class);
  private static final Duration POLL_DURATION = Duration.ofMillis(200);
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(45);
  private static final int MAX_RUNNING_JOB_COUNT = 1024;

  private static final int MAX_WRITE_CONCURRENCY = 64;

  /** A replay task is a batch of streams. */
  private static final int MAX_REPLAY_CONCURRENCY = 16;

  private static final int MIN_EARLY_RECORD_COUNT = 16_384;
  private static final int MAX_EARLY_STREAM_COUNT = 8;

  private record JobKey(int groupId, SlotRange slots, String jobId) {}

  private static final class RunningJob {
    final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    final CompletableFuture<Boolean> end = new CompletableFuture<>();
    final AtomicBoolean polled = new AtomicBoolean(true);
    volatile Supplier<JobProgress> progress = JobProgress::getDefaultInstance;
    volatile @Nullable PinlogException error;
    boolean isOwnReplay;
    boolean isForFollower;
  }

  private final WorkerContext context;
  private final Supplier<List<ApplicationState>> applications;
  private final RolloutStandbys standbys;
  private final Semaphore writePermits = new Semaphore(MAX_WRITE_CONCURRENCY, true);
  private final Semaphore replayPermits = new Semaphore(MAX_REPLAY_CONCURRENCY, true);
  private final Map<JobKey, RunningJob> jobs = new HashMap<>();
  private Set<Integer> ledGroupIds = Set.of();
  private boolean closed;

  public PartitionJobs(WorkerContext context, Supplier<List<ApplicationState>> applications) {
    this.applications = applications;
    this.context = context;
    standbys = new RolloutStandbys(context, applications);
  }

  /**
   * Stops the jobs of every other group, and those of a partition that has split. The jobs of a
   * follower continue until their leader cancels them, or they expire.
   */
  public synchronized void setLedGroups(Set<Integer> groupIds) {
    ledGroupIds = groupIds;
    Map.copyOf(jobs)
        .forEach(
            (key, job) -> {
              if (!job.isForFollower
                  && (!groupIds.contains(key.groupId())
                      || context.getAssignment().getGroupsList().stream()
                          .noneMatch(
                              group -> Slots.containsRange(group.getSlots(), key.slots())))) {
                removeJob(key, job);
              }
            });
  }

  /** Stops every job, and starts no more. */
  @Override
  public synchronized void close() {
    closed = true;
    Map.copyOf(jobs).forEach(this::removeJob);
  }

  /**
   * Starts the job unless it exists, and returns its progress when it ends or after a delay. It
   * fails with {@code WRONG_PARTITION} if the partition no longer has all of {@code slots}.
   */
  public JobProgress pollJob(int groupId, SlotRange slots, JobRequest request) {
    JobKey key = new JobKey(groupId, slots, request.getJobId());
    if (request.hasCancel()) {
      cancelJob(key);
      return JobProgress.getDefaultInstance();
    }
    if (request.hasReplicaReplay() && isBusyWithOwnReplay(key)) {
      return JobProgress.getDefaultInstance();
    } else if (request.getReplicaReplay().getProbe()) {
      return JobProgress.newBuilder().setFinished(true).build();
    }
    RunningJob job = findOrStartJob(key, request);
    job.polled.set(true);
    Waits.awaitCompletion(context.getEnvironment(), job.end, POLL_DURATION);
    PinlogException error = job.error;
    if (error != null) {
      removeJob(key, job);
      throw error;
    }
    return job.progress.get();
  }

  /** Returns false once the job {@code key} has started. */
  private synchronized boolean isBusyWithOwnReplay(JobKey key) {
    return !jobs.containsKey(key)
        && jobs.values().stream().anyMatch(job -> job.isOwnReplay && !job.end.isDone());
  }

  private synchronized RunningJob findOrStartJob(JobKey key, JobRequest request) {
    boolean isForFollower =
        request.getForFollower() && (request.hasReplicaReplay() || request.hasAdvanceSnapshot());
    if (key.groupId() == Protocol.METADATA_GROUP_ID) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "A job must be addressed to a partition's group ID");
    } else if (isForFollower && ledGroupIds.contains(key.groupId())) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Expected a follower of group " + key.groupId() + ", found its leader");
    } else if (closed || !(isForFollower || ledGroupIds.contains(key.groupId()))) {
      throw new PinlogException(
          ErrorCode.NOT_LEADER, "This node does not lead group " + key.groupId());
    }
    RunningJob existing = jobs.get(key);
    if (existing != null) {
      return existing;
    }
    if (jobs.values().stream().filter(job -> !job.end.isDone()).count() >= MAX_RUNNING_JOB_COUNT) {
      throw new PinlogException(
          ErrorCode.OVERLOADED, "This worker already runs " + MAX_RUNNING_JOB_COUNT + " jobs");
    }
    RunningJob job = new RunningJob();
    job.isOwnReplay = request.hasReplay();
    job.isForFollower = isForFollower;
    job.progress = () -> StreamScan.markUncounted(request.getCheckpoint());
    jobs.put(key, job);
    job.threads.execute(() -> runJob(key, job, request));
    job.threads.execute(() -> expireJob(key, job));
    return job;
  }

  private void runJob(JobKey key, RunningJob job, JobRequest request) {
    long startNanos = context.getEnvironment().getNanoTime();
    try {
      context.yieldToFailoverBacklog();
      JobProgress outcome =
          (request.hasReplay() ? runReplay(key, job, request) : runScan(key, job, request))
              .toBuilder().setFinished(true).clearEstimatedRemainingMs().build();
      job.progress = () -> outcome;
      if (outcome.getStreamCount() > 0) {
        LOG.info(
            "Finished {} in partition {}: {} streams and {} records in {} ms",
            request.getJobCase(),
            key.groupId(),
            outcome.getStreamCount(),
            outcome.getRecordCount(),
            Duration.ofNanos(context.getEnvironment().getNanoTime() - startNanos).toMillis());
      }
    } catch (RuntimeException | Error e) {
      if (!(e instanceof PinlogException) && !job.threads.isShutdown()) {
        LOG.error("Job {} failed", key, e);
      }
      // An error after an interrupt says nothing about the streams, so the poller must retry.
      job.error =
          job.threads.isShutdown()
              ? new PinlogException(ErrorCode.UNAVAILABLE, "Job " + key.jobId() + " was stopped")
              : PinlogException.from(e);
    } finally {
      job.end.complete(true);
    }
  }

  private JobProgress runScan(JobKey key, RunningJob job, JobRequest request) {
    if (request.hasReplicaReplay()) {
      return runReplicaReplay(job, request.getReplicaReplay(), request.getCheckpoint());
    }
    Semaphore permits =
        request.getHandoff().getRestoredTargetsCount() > 0 ? replayPermits : writePermits;
    StreamScan scan = createScan(key, job, permits, request.getCheckpoint());
    job.progress = scan::getLiveProgress;
    switch (request.getJobCase()) {
      case MIGRATION ->
          new MigrationTask(context, key.jobId(), request.getMigration()).migrateStreams(scan);
      case HANDOFF -> runHandoff(key, job, request.getHandoff(), scan);
      case COLLECT_SNAPSHOTS ->
          scan.setRecordCount(
              SnapshotCollector.collectSnapshots(
                  context, scan.getPartitionStore(), key.groupId(), applications));
      case ADVANCE_SNAPSHOT -> context.getSnapshotAdvancer().runJob(request.getAdvanceSnapshot());
      case REPLAY, REPLICA_REPLAY, CANCEL, JOB_NOT_SET ->
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT, "Job " + key.jobId() + " has no known operation");
    }
    return scan.getProgress();
  }

  private JobProgress runReplicaReplay(
      RunningJob job, ReplicaReplayJob copy, JobProgress checkpoint) {
    WorkerContext replica = context.withLocalReplica(copy.getGroupId(), copy.getMinAppliedIndex());
    StreamScan scan =
        new StreamScan(
            replica, copy.getGroupId(), copy.getSlots(), replayPermits, job.threads, checkpoint);
    if (copy.hasScannedSlots()) {
      scan.setRange(new ScanRange(copy.getScannedSlots()));
    }
    job.progress = scan::getLiveProgress;
    new ReplayTask(replica, copy.getGroupId(), copy.getReplay()).replayStreams(scan);
    return scan.getProgress();
  }

  /** A preparation leaves a standby running until the handoff, and ends with the gate. */
  private JobProgress runReplay(JobKey key, RunningJob job, JobRequest request) {
    ReplayJob replay = request.getReplay();
    Standby standby =
        replay.getWriteSnapshots() && !replay.getDryRun() && replay.getTargetsCount() > 0
            ? standbys.findOrStartStandby(key.groupId(), replay.getTargetsList())
            : null;
    SharedReplay scans =
        new SharedReplay(
            context,
            key.jobId(),
            ReplicaReplayJob.newBuilder()
                .setGroupId(key.groupId())
                .setSlots(key.slots())
                .setReplay(replay)
                .build(),
            request.getCheckpoint(),
            replayPermits);
    job.progress = scans::getLiveProgress;
    if (standby != null) {
      job.threads.execute(() -> queueLongestStreams(key, standby));
    }
    JobProgress.Builder outcome = scans.replayStreams().toBuilder();
    if (standby == null) {
      return outcome.build();
    }
    // Nothing refuses a rollback, so its handoff runs the gate.
    if (outcome.getFailureCount() == 0 && !replay.getReportOnly()) {
      runGate(key, job, standby).ifPresent(lag -> outcome.setFailureCount(1).addFailures(lag));
    }
    if (outcome.getFailureCount() > 0) {
      standby.stopFollowing();
    }
    return outcome.build();
  }

  /** One history is replayed in order, so the longest ones must not wait for the scan. */
  private void queueLongestStreams(JobKey key, Standby standby) {
    ListStreamsRequest.Builder request =
        standby
            .getTargets()
            .createFilter()
            .addStatuses(StreamStatus.STREAM_OPEN)
            .setMinRecordCount(MIN_EARLY_RECORD_COUNT);
    StoreClient store = new StoreClient(context.getExecutor());
    List<StreamHead> heads = new ArrayList<>();
    try {
      do {
        ListStreamsResponse page = await(store.listStreams(key.groupId(), request.build()));
        page.getHeadsList().stream().filter(standby::followsStream).forEach(heads::add);
        heads.sort(Comparator.comparingLong(StreamHead::getNextPosition).reversed());
        heads.subList(Math.min(heads.size(), MAX_EARLY_STREAM_COUNT), heads.size()).clear();
        request.setCursor(page.getCursor());
      } while (!request.getCursor().isEmpty());
    } catch (PinlogException e) {
      LOG.debug("Job {}: cannot list the longest histories", key, e);
    }
    heads.forEach(standby::queueStream);
  }

  /** The generation is committed, so the gate can delay the handoff but not refuse it. */
  private void runHandoff(JobKey key, RunningJob job, HandoffJob handoff, StreamScan scan) {
    HandoffTask task = new HandoffTask(context, key.groupId(), handoff);
    if (handoff.getStandbyTargetsCount() == 0) {
      task.handOffPartition(scan);
      return;
    }
    Standby standby = standbys.findOrStartStandby(key.groupId(), handoff.getStandbyTargetsList());
    runGate(key, job, standby)
        .ifPresent(lag -> LOG.warn("Job {}: {}", key, lag.getFailure().getMessage()));
    task.handOffPartition(scan);
    standby.stopFollowing();
  }

  private Optional<StreamFailure> runGate(JobKey key, RunningJob job, Standby standby) {
    standby.drainQueue();
    return HandoffGate.measurePartition(
        standby, createScan(key, job, replayPermits, JobProgress.getDefaultInstance()));
  }

  private StreamScan createScan(
      JobKey key, RunningJob job, Semaphore batchPermits, JobProgress checkpoint) {
    return new StreamScan(
        context, key.groupId(), key.slots(), batchPermits, job.threads, checkpoint);
  }

  private void expireJob(JobKey key, RunningJob job) {
    try {
      while (job.polled.getAndSet(false)) {
        context.getEnvironment().sleepFor(EXPIRY_INTERVAL);
      }
      removeJob(key, job);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void cancelJob(JobKey key) {
    RunningJob job = jobs.get(key);
    if (job != null) {
      removeJob(key, job);
    }
  }

  private synchronized void removeJob(JobKey key, RunningJob job) {
    jobs.remove(key, job);
    job.threads.shutdownNow();
  }
}
