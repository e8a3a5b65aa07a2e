package io.pinlog.server.scrub;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReplicaScrubRequest;
import io.pinlog.api.v1.ReplicaScrubResult;
import io.pinlog.api.v1.ScrubReport;
import io.pinlog.api.v1.ScrubRequest;
import io.pinlog.api.v1.ScrubStatus;
import io.pinlog.client.Futures;
import io.pinlog.server.scrub.ScrubHost.ScrubbedReplica;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a node's scheduled and requested scrubs one at a time, and its replicas' parts of the scrubs
 * that any leader runs. Thread-safe.
 */
public final class ScrubService implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ScrubService.class);
  private static final int MAX_RETAINED_REQUEST_COUNT = 1_024;
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);

  private final long nodeId;
  private final ScrubHost host;
  private final ScrubProgressFile progress;
  private final UndecidedReplicas undecided;
  private final RateLimiter limiter =
      RateLimiter.create((double) getPositiveSetting("pinlog.scrub.bytesPerSecond", 16 << 20));
  private final ScrubSchedule schedule =
      new ScrubSchedule(
          TimeUnit.SECONDS.toMillis(getPositiveSetting("pinlog.scrub.intervalSeconds", 86_400)),
          System.currentTimeMillis());
  private final AtomicLong scrubbedBytes = new AtomicLong();
  private final ScrubThrottle throttle = new ScrubThrottle(limiter, scrubbedBytes);
  private final ScrubFindings findings = new ScrubFindings();
  private final List<ScrubTarget> targets = new CopyOnWriteArrayList<>();

  /** Runs one task of {@code serialExecutor}, and one scrub per replica. */
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("pinlog-scrub", true));

  private final Executor serialExecutor = MoreExecutors.newSequentialExecutor(threads);
  private final Map<Integer, ReplicaScrub> replicaScrubs = new HashMap<>();
  private final Map<Integer, CompletableFuture<ScrubReport>> decidingScrubs = new HashMap<>();
  private final SequencedMap<ScrubRequest, CompletableFuture<ScrubReport>> requestedScrubs =
      new LinkedHashMap<>();
  private CompletableFuture<ScrubReport> lastScrub =
      CompletableFuture.completedFuture(ScrubReport.getDefaultInstance());

  public ScrubService(long nodeId, ScrubHost host, Path progressPath) {
    this.nodeId = nodeId;
    this.host = host;
    progress = new ScrubProgressFile(progressPath);
    progress.getGroupIds().forEach(groupId -> schedule.requestScrub(groupId));
    undecided = new UndecidedReplicas(Path.of(progressPath + "-undecided"));
  }

  public void addTarget(ScrubTarget target) {
    targets.add(target);
  }

  /** A finding about a state ends when a peer's state replaces it. */
  public void onStateImported(int groupId) {
    undecided.removeGroup(groupId);
    findings.recordProblem(groupId, "", /* isRebuilt= */ false, /* divergent= */ false);
  }

  public ScrubStatus getStatus() {
    return findings.createStatus(scrubbedBytes.get());
  }

  /** Queues the scrubs that are due, unless one is still running. Does not block. */
  public synchronized void startDueScrubs() {
    if (threads.isShutdown()) {
      return;
    }
    Map<Integer, ScrubbedReplica> replicas = host.getReplicas();
    findings.retainGroups(replicas.keySet());
    long nowMs = System.currentTimeMillis();
    if (!lastScrub.isDone()) {
      return;
    }
    // Followers track the schedule too, so that a new leader runs the scrub that is overdue.
    replicas.forEach(
        (groupId, target) -> {
          if (schedule.isDue(groupId, nowMs) && target.replica().getStatus().leaderReady()) {
            startGroupScrub(target, /* scrubId= */ 0);
          }
        });
    if (schedule.isDue(nodeId, nowMs)) {
      startScrub(nodeId, this::scrubFiles);
    }
  }

  /** Starts the requested scrub unless it is known, and returns its report. Does not block. */
  public synchronized ScrubReport pollScrub(ScrubRequest request) {
    CompletableFuture<ScrubReport> report = requestedScrubs.get(request);
    if (report == null) {
      discardOldestReport();
      report =
          request.hasGroupId()
              ? startGroupScrub(requireLeader(request.getGroupId()), request.getScrubId())
              : startScrub(nodeId, this::scrubFiles);
      requestedScrubs.put(request, report);
    }
    if (!report.isDone()) {
      return ScrubReport.getDefaultInstance();
    }
    if (report.isCompletedExceptionally()) {
      requestedScrubs.remove(request);
    }
    return Futures.await(report);
  }

  /** Executes one step of a leader's scrub. Blocks only for a verdict. */
  public ReplicaScrubResult handleReplicaRequest(ReplicaScrubRequest request) {
    ReplicaScrub scrub =
        request.hasPrepare() ? prepareReplicaScrub(request) : requireReplicaScrub(request);
    ReplicaScrubResult result = scrub.getResult();
    if (request.hasVerdict()) {
      if (request.getVerdict().getRebuild()) {
        scrub.startRebuild("The replica " + request.getVerdict().getProblem());
      }
      int groupId = request.getGroupId();
      if (request.getVerdict().getConfirmed()) {
        undecided.confirmSlots(groupId, result.getLogIndex(), scrub.getSlots());
      }
      if ((!request.hasProgress() && !undecided.getGroupIds().contains(groupId))
          || !request.getVerdict().getProblem().isEmpty()) {
        findings.recordVerdict(groupId, result, request.getVerdict());
      }
      progress.saveProgress(groupId, request.hasProgress() ? request.getProgress() : null);
      if (request.hasProgress()) {
        schedule.recordFailure(groupId, System.currentTimeMillis());
      } else {
        schedule.recordSuccess(groupId, System.currentTimeMillis());
      }
    }
    return result;
  }

  /** Records a difference between writes. Only a scrub can decide one that has no majority. */
  void recordDivergence(int groupId, long logIndex, String problem, boolean isRebuilt) {
    findings.recordProblem(groupId, problem, isRebuilt, /* divergent= */ true);
    if (!isRebuilt) {
      undecided.addGroup(groupId, logIndex);
    }
  }

  /** Returns the groups whose local replica awaits a scrub's decision. Does not block. */
  Set<Integer> getUndecidedGroupIds() {
    return undecided.getGroupIds();
  }

  /** Queues a scrub of all slots of a led group, unless the previous such scrub is unfinished. */
  synchronized void startDecidingScrub(ScrubbedReplica target) {
    decidingScrubs.values().removeIf(CompletableFuture::isDone);
    if (!threads.isShutdown()) {
      decidingScrubs.computeIfAbsent(
          target.replica().getStatus().groupId(),
          _ -> startGroupScrub(target, ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE)));
    }
  }

  /** Cancels every scrub, and waits until none uses a store. */
  @Override
  public void close() {
    synchronized (this) {
      threads.shutdown();
      throttle.cancelScrub();
      replicaScrubs.values().forEach(ReplicaScrub::cancelScrub);
    }
    if (!Uninterruptibles.awaitTerminationUninterruptibly(threads, SHUTDOWN_TIMEOUT)) {
      LOG.warn(
          "A scrub is still running {} s after its cancellation", SHUTDOWN_TIMEOUT.toSeconds());
    }
  }

  private CompletableFuture<ScrubReport> startGroupScrub(ScrubbedReplica target, long scrubId) {
    int groupId = target.replica().getStatus().groupId();
    return startScrub(
        groupId,
        () ->
            new GroupScrub(host, target, throttle)
                .scrubGroup(scrubId, progress.getNextSlot(groupId, scrubId)));
  }

  /** The subject counts as failed, and so is retried soon, unless the scrub records a success. */
  private CompletableFuture<ScrubReport> startScrub(long subject, Supplier<ScrubReport> scrub) {
    checkRunning();
    schedule.recordFailure(subject, System.currentTimeMillis());
    lastScrub =
        CompletableFuture.supplyAsync(scrub, serialExecutor)
            .exceptionally(
                error -> {
                  checkRunning();
                  PinlogException failure = PinlogException.from(error);
                  LOG.warn("A scrub failed and will be retried: {}", failure.getMessage());
                  throw failure;
                });
    return lastScrub;
  }

  private ScrubReport scrubFiles() {
    long initialBytes = throttle.getScrubbedBytes();
    ScrubReport.Builder builder = ScrubReport.newBuilder().setDone(true);
    for (ScrubTarget target : targets) {
      try {
        target.scrubFiles(throttle, builder);
      } catch (IOException | UncheckedIOException e) {
        builder.addUnrepairedProblems("Cannot scrub files: " + e);
      }
    }
    ScrubReport report =
        builder.setScrubbedBytes(throttle.getScrubbedBytes() - initialBytes).build();
    findings.recordFileReport(report);
    if (report.getUnrepairedProblemsCount() == 0) {
      schedule.recordSuccess(nodeId, System.currentTimeMillis());
    }
    return report;
  }

  private synchronized ReplicaScrub prepareReplicaScrub(ReplicaScrubRequest request) {
    checkRunning();
    ScrubbedReplica target = host.getReplicas().get(request.getGroupId());
    if (target == null) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND, "The node has no replica of group " + request.getGroupId());
    }
    ReplicaScrub scrub =
        new ReplicaScrub(request, target, new ScrubThrottle(limiter, scrubbedBytes), threads);
    ReplicaScrub previous = replicaScrubs.put(request.getGroupId(), scrub);
    if (previous != null) {
      previous.cancelScrub();
    }
    return scrub;
  }

  private synchronized ReplicaScrub requireReplicaScrub(ReplicaScrubRequest request) {
    ReplicaScrub scrub = replicaScrubs.get(request.getGroupId());
    if (scrub == null || scrub.getMarkerId() != request.getMarkerId()) {
      throw new PinlogException(
          ErrorCode.CONFLICT, "The node has restarted, or another leader has started a scrub");
    }
    return scrub;
  }

  private ScrubbedReplica requireLeader(int groupId) {
    ScrubbedReplica target = host.getReplicas().get(groupId);
    if (target == null || !target.replica().getStatus().leaderReady()) {
      throw new PinlogException(
          ErrorCode.NOT_LEADER,
          "Node %s does not lead group %d".formatted(host.describeNode(nodeId), groupId));
    }
    return target;
  }

  private void discardOldestReport() {
    if (requestedScrubs.size() >= MAX_RETAINED_REQUEST_COUNT) {
      if (!requestedScrubs.sequencedValues().getFirst().isDone()) {
        throw new PinlogException(
            ErrorCode.OVERLOADED, "The node has " + MAX_RETAINED_REQUEST_COUNT + " queued scrubs");
      }
      requestedScrubs.pollFirstEntry();
    }
  }

  private void checkRunning() {
    if (threads.isShutdown()) {
      throw new PinlogException(ErrorCode.UNAVAILABLE, "The node is stopping");
    }
  }

  static long getPositiveSetting(String name, long defaultValue) {
    long value = Long.getLong(name, defaultValue);
    if (value <= 0) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected a positive %s, found %d".formatted(name, value));
    }
    return value;
  }
}
