package io.pinlog.worker.deploy.job;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.ReplayJob;
import io.pinlog.api.v1.ReplicaReplayJob;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.internal.JobPoller;
import io.pinlog.worker.environment.WakeupSignal;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.replay.ReplicaJobClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays a partition's streams on its leader and, if that is slow, on the other replicas that have
 * finished their own partitions, or lead none (journal/takeover-tail.md).
 *
 * <p>An idle replica gets a <i>share</i>: some of the slots that the leader has not listed yet.
 * Once none remain, idle nodes repeat the unfinished shares, and the first result counts. The job
 * passes only if every share has a complete scan.
 *
 * <p>Only the leader can refuse a rollout: it replays the first stream that a replica fails on.
 */
final class SharedReplay {
  private static final Logger LOG = LoggerFactory.getLogger(SharedReplay.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  /** Earlier estimates include the loading of the release. */
  private static final Duration MIN_LOCAL_DURATION = Duration.ofSeconds(2);

  /** With less remaining, a replica would finish no sooner. */
  private static final Duration MIN_REMAINING_DURATION = Duration.ofSeconds(3);

  /** The time that a share's nodes have before one more repeats their work. */
  private static final Duration REPETITION_DELAY = Duration.ofMillis(1_500);

  /** The leader resumes a share in which a replica is ahead after this long without checkpoint. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  /** A share costs several round trips, whatever its size. */
  private static final long MIN_SHARE_STREAM_COUNT = 500;

  private record LocalScan(
      StreamScan scan, ExecutorService threads, CompletableFuture<JobProgress> result) {}

  private final WorkerContext context;
  private final WorkerEnvironment environment;
  private final String jobId;
  private final Semaphore batchPermits;
  private final long startNanos;
  private final long initialScannedCount;
  private final WakeupSignal wakeup;
  private final List<Replica> replicas = new ArrayList<>();

  /** In slot order, and together all slots of the partition. */
  private final List<Share> shares = new CopyOnWriteArrayList<>();

  private ReplicaReplayJob job;
  private int copyCount;
  private @Nullable CompletableFuture<ClusterMap> map;

  /** A node of an earlier release would scan all slots instead of a share's. */
  private boolean canSplit;

  /** {@code job} needs no {@code min_applied_index}. */
  SharedReplay(
      WorkerContext context,
      String jobId,
      ReplicaReplayJob job,
      JobProgress checkpoint,
      Semaphore batchPermits) {
    this.context = context;
    this.jobId = jobId;
    this.job = job;
    this.batchPermits = batchPermits;
    environment = context.getEnvironment();
    wakeup = new WakeupSignal(environment);
    startNanos = environment.getNanoTime();
    initialScannedCount = checkpoint.getScannedCount();
    shares.add(new Share(job.getSlots(), StreamScan.markUncounted(checkpoint)));
  }

  /** Another leader resumes from the first share's checkpoint. Any thread may call it. */
  JobProgress getLiveProgress() {
    JobProgress first = shares.getFirst().getProgress();
    if (shares.size() == 1) {
      return first;
    }
    JobProgress sum = sumShares();
    double millisPerStream =
        (environment.getNanoTime() - startNanos)
            / 1e6
            / Math.max(1, sum.getScannedCount() - initialScannedCount);
    long remainingCount = Math.max(0, first.getEstimatedScanCount() - sum.getScannedCount());
    return first.toBuilder()
        .setUncheckpointedStreamCount(sum.getStreamCount() - first.getStreamCount())
        .setUncheckpointedRecordCount(sum.getRecordCount() - first.getRecordCount())
        .setEstimatedRemainingMs(Math.round(millisPerStream * remainingCount))
        .build();
  }

  /** Blocks until every stream has been replayed, and returns the outcome. */
  JobProgress replayStreams() {
    job = job.toBuilder().setMinAppliedIndex(readAppliedIndex()).build();
    try {
      shares.getFirst().startLocalScan();
      while (true) {
        Optional<JobProgress> refusal = collectResults();
        if (refusal.isPresent()) {
          return refusal.get();
        } else if (shares.stream().allMatch(Share::isFinished)) {
          return sumOutcomes();
        }
        findReplicasIfSlow();
        replicas.forEach(Replica::sendRequest);
        resumeLocally();
        wakeup.awaitWakeup(POLL_INTERVAL);
      }
    } catch (InterruptedException e) {
      throw Waits.translateInterrupt(e);
    } finally {
      shares.forEach(Share::stopLocalScan);
      replicas.forEach(Replica::releaseShare);
    }
  }

  /** Returns the job's outcome if a failure ends it. */
  private Optional<JobProgress> collectResults() {
    for (Share share : shares) {
      LocalScan local = share.local;
      if (local != null && local.result().isDone()) {
        JobProgress outcome = await(local.result());
        share.finishShare(outcome);
        if (outcome.getFailureCount() > 0 && job.getReplay().getStopOnMismatch()) {
          return Optional.of(shares.size() == 1 ? outcome : sumShares());
        }
      }
    }
    for (Replica replica : replicas) {
      Optional<JobProgress> refusal = replica.receiveReport().flatMap(this::confirmFailure);
      if (refusal.isPresent()) {
        return refusal;
      }
    }
    return Optional.empty();
  }

  private JobProgress sumShares() {
    JobProgress sum =
        JobPoller.sumProgress(shares.stream().map(Share::getOutcomeOrProgress).toList());
    // Each unfinished scan estimates the whole partition.
    return sum.toBuilder()
        .clearCounting()
        .setEstimatedScanCount(shares.getFirst().getProgress().getEstimatedScanCount())
        .build();
  }

  private JobProgress sumOutcomes() {
    if (shares.size() == 1) {
      return shares.getFirst().getOutcomeOrProgress();
    }
    JobProgress sum = sumShares();
    return sum.toBuilder().setEstimatedScanCount(sum.getScannedCount()).build();
  }

  private void findReplicasIfSlow() {
    if (map == null && isSlow()) {
      map = new ClusterClient(context.getExecutor()).getClusterMap();
      var _ = map.thenRun(wakeup::wakeUp);
    }
    if (map != null && map.state() == Future.State.SUCCESS && replicas.isEmpty()) {
      canSplit = FeatureLevels.getActiveLevel(map.resultNow()) >= FeatureLevels.FIFTH_LEVEL;
      ReplicaJobClient.createClients(context.getExecutor(), map.resultNow(), job.getGroupId())
          .forEach(client -> replicas.add(new Replica(client)));
    }
  }

  /** Only the jobs of rollouts are shared, unless their operator has slowed them down. */
  private boolean isSlow() {
    LocalScan local = shares.getFirst().local;
    return local != null
        && (job.getReplay().getWriteSnapshots() || job.getReplay().getFromSnapshots())
        && job.getReplay().getStreamId().isEmpty()
        && job.getReplay().getMinDurationMs() == 0
        && hasElapsed(MIN_LOCAL_DURATION, startNanos)
        && local.scan().estimateRemainingMs() >= MIN_REMAINING_DURATION.toMillis();
  }

  private boolean hasElapsed(Duration duration, long sinceNanos) {
    return environment.getNanoTime() - sinceNanos >= duration.toNanos();
  }

  /** A replica at this index has every record that the job must verify. */
  private long readAppliedIndex() {
    StoreClient store = new StoreClient(context.getExecutor());
    return Waits.retryOperation(
            environment, () -> await(store.getPartitionConfiguration(job.getGroupId())))
        .getAppliedIndex();
  }

  /** The leader scans one share at a time, and every share that no replica has. */
  private void resumeLocally() {
    for (Share share : shares) {
      if (!share.isFinished()
          && share.local == null
          && (replicas.stream().noneMatch(replica -> replica.share == share)
              || (shares.stream().allMatch(other -> other.local == null) && share.needsLeader()))) {
        share.startLocalScan();
      }
    }
  }

  /** Returns the share for an idle replica. */
  private Optional<Share> assignShare() {
    long streamCount = Math.max(1, shares.getFirst().getProgress().getEstimatedScanCount());
    int minSlotCount =
        (int) Math.ceilDiv(MIN_SHARE_STREAM_COUNT * Slots.countSlots(job.getSlots()), streamCount);
    for (int index = 0; canSplit && index < shares.size(); index++) {
      Share source = shares.get(index);
      Optional<SlotRange> slots =
          source.local == null
              ? Optional.empty()
              : source.range.splitRange(replicas.size() + 1, minSlotCount);
      if (slots.isPresent()) {
        Share share = new Share(slots.get(), JobProgress.getDefaultInstance());
        shares.add(index + 1, share);
        return Optional.of(share);
      }
    }
    Optional<Share> repeated =
        shares.stream()
            .filter(share -> !share.isFinished() && hasElapsed(REPETITION_DELAY, share.joinNanos))
            .findFirst();
    repeated.ifPresent(share -> share.joinNanos = environment.getNanoTime());
    return repeated;
  }

  /** A repeated job may split other slots, so it must not attach to the copies of this one. */
  private String createCopyId() {
    return "replica/%d/%s/%d/%d/%s"
        .formatted(job.getGroupId(), context.getOwner(), startNanos, copyCount++, jobId);
  }

  /** Returns the job's outcome if the stream fails here too, and that failure ends the job. */
  private Optional<JobProgress> confirmFailure(String streamId) {
    if (!job.getReplay().getStopOnMismatch()) {
      return Optional.empty();
    }
    // The scans' batches would take turns with this stream.
    shares.forEach(Share::stopLocalScan);
    LocalScan check =
        startScan(
            job.getReplay().toBuilder().setStreamId(streamId).build(),
            new ScanRange(Slots.ALL),
            JobProgress.getDefaultInstance());
    try {
      return Optional.of(await(check.result())).filter(outcome -> outcome.getFailureCount() > 0);
    } catch (PinlogException e) {
      LOG.debug("Job {}: cannot replay {} ahead of the scan", jobId, streamId, e);
      return Optional.empty();
    } finally {
      check.threads().shutdownNow();
    }
  }

  private LocalScan startScan(ReplayJob replay, ScanRange range, JobProgress start) {
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    WorkerContext source =
        HistoryReplayer.PREFERS_LINK
            ? context.withLocalReplica(job.getGroupId(), job.getMinAppliedIndex())
            : context;
    StreamScan scan =
        new StreamScan(source, job.getGroupId(), job.getSlots(), batchPermits, threads, start);
    scan.setRange(range);
    ReplayTask task = new ReplayTask(source, job.getGroupId(), replay);
    CompletableFuture<JobProgress> result =
        CompletableFuture.supplyAsync(
            () -> {
              task.replayStreams(scan);
              return scan.getProgress();
            },
            threads);
    var _ = result.whenComplete((_, _) -> wakeup.wakeUp());
    return new LocalScan(scan, threads, result);
  }

  /** Consecutive slots, which have one outcome however many nodes scan them. */
  private final class Share {
    final ScanRange range;
    volatile @Nullable LocalScan local;

    /** When the last node was assigned to it. */
    long joinNanos = environment.getNanoTime();

    /** Where the next scan starts. */
    private volatile JobProgress checkpoint;

    private volatile @Nullable JobProgress outcome;
    private long checkpointNanos;
    private boolean isLeaderOvertaken;

    Share(SlotRange slots, JobProgress checkpoint) {
      range = new ScanRange(slots);
      this.checkpoint = checkpoint;
    }

    boolean isFinished() {
      return outcome != null;
    }

    /** A scan can resume from the result, unlike from an outcome. */
    JobProgress getProgress() {
      LocalScan current = local;
      return current == null ? checkpoint : current.scan().getLiveProgress();
    }

    JobProgress getOutcomeOrProgress() {
      JobProgress finished = outcome;
      return finished != null ? finished : getProgress();
    }

    boolean needsLeader() {
      return isLeaderOvertaken
          ? hasElapsed(STALL_TIMEOUT, checkpointNanos)
          : hasElapsed(REPETITION_DELAY, joinNanos);
    }

    /**
     * The leader stops while a replica is ahead, which leaves its CPU time to steps. A scan resumes
     * without the uncheckpointed streams, so those stop the leader only once, and only a later
     * checkpoint extends the wait.
     */
    void adoptIfAhead(JobProgress report) {
      JobProgress known = getProgress();
      boolean isLeaderScanning = local != null;
      long reportedCount =
          isLeaderScanning && isLeaderOvertaken ? report.getScannedCount() : countStreams(report);
      if (reportedCount <= countStreams(known)
          || report.getScannedCount() < known.getScannedCount()) {
        return;
      }
      if (isLeaderScanning || report.getScannedCount() > known.getScannedCount()) {
        checkpointNanos = environment.getNanoTime();
      }
      isLeaderOvertaken |= isLeaderScanning;
      stopLocalScan();
      checkpoint = report;
    }

    void finishShare(JobProgress result) {
      stopLocalScan();
      outcome = result;
    }

    void startLocalScan() {
      joinNanos = environment.getNanoTime();
      local = startScan(job.getReplay(), range, checkpoint);
    }

    void stopLocalScan() {
      LocalScan current = local;
      if (current != null) {
        checkpoint = current.scan().getLiveProgress();
        local = null;
        current.threads().shutdownNow();
      }
    }

    private static long countStreams(JobProgress progress) {
      return progress.getScannedCount() + progress.getUncheckpointedStreamCount();
    }
  }

  /** Another replica, which has at most one share and one request at a time. */
  private final class Replica {
    @Nullable Share share;
    private final ReplicaJobClient client;
    private @Nullable CompletableFuture<JobProgress> poll;
    private String copyId = "";
    private long nextPollNanos = environment.getNanoTime();
    private boolean isIdle;

    /** A stream has failed on it, so its outcomes would be discarded. */
    private boolean isExcluded;

    Replica(ReplicaJobClient client) {
      this.client = client;
    }

    /** Returns the ID of a stream that has failed on this replica. */
    Optional<String> receiveReport() {
      CompletableFuture<JobProgress> answered = poll;
      if (answered == null || !answered.isDone()) {
        return Optional.empty();
      }
      poll = null;
      Share assigned = share;
      if (answered.state() != Future.State.SUCCESS) {
        isIdle = false;
        delayPoll(RETRY_INTERVAL);
        releaseShare();
        return Optional.empty();
      }
      JobProgress report = answered.resultNow();
      isIdle = report.getFinished();
      if (report.equals(JobProgress.getDefaultInstance())) {
        delayPoll(POLL_INTERVAL);
      } else if (assigned == null || assigned.isFinished()) {
        return Optional.empty();
      } else if (report.getFailureCount() > 0 && report.getFinished()) {
        isExcluded = true;
        share = null;
        return Optional.of(report.getFailures(0).getStreamId());
      } else if (report.getFinished()) {
        LOG.info(
            "Partition {}: another replica has replayed {} streams for {}",
            job.getGroupId(),
            report.getStreamCount(),
            jobId);
        assigned.finishShare(report);
      } else if (report.getFailureCount() == 0) {
        assigned.adoptIfAhead(report);
      }
      return Optional.empty();
    }

    void sendRequest() {
      if (poll != null || isExcluded || environment.getNanoTime() - nextPollNanos < 0) {
        return;
      }
      if (share != null && share.isFinished()) {
        releaseShare();
      }
      if (share == null && (isIdle || !canSplit)) {
        share = assignShare().orElse(null);
        if (share == null) {
          return;
        }
        copyId = createCopyId();
      }
      JobRequest.Builder request = JobRequest.newBuilder();
      if (share == null) {
        request
            .setJobId(createCopyId())
            .getReplicaReplayBuilder()
            .setGroupId(job.getGroupId())
            .setProbe(true);
      } else {
        SlotRange slots = share.range.freezeSlots();
        request
            .setJobId(copyId)
            .setReplicaReplay(job.toBuilder().setScannedSlots(slots))
            .setCheckpoint(share.getProgress());
      }
      poll = client.pollJob(request.build());
      var _ = poll.whenComplete((_, _) -> wakeup.wakeUp());
    }

    void releaseShare() {
      if (share != null) {
        client.cancelJob(copyId, poll != null ? poll : CompletableFuture.completedFuture(true));
      }
      share = null;
    }

    private void delayPoll(Duration delay) {
      nextPollNanos = environment.getNanoTime() + delay.toNanos();
    }
  }
}
