package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.RequestValidator;
import io.pinlog.api.v1.AdvanceSnapshotJob;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.link.StoreLink;
import io.pinlog.worker.logic.FirstPage;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.replay.ReplicaJobs;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a release's stored snapshot of a long history close to its head, so that the caller's own
 * replay is short. Thread-safe; blocks.
 *
 * <p>It stores a snapshot after each round, from which a retry, a new leader or another replica
 * continues. A slow leader asks the other replicas to replay too. Whoever finds the stored snapshot
 * ahead of its own state waits, so only the fastest node continues (journal/takeover-tail.md).
 *
 * <p>It may read the local replica without a barrier: records never change, and the store accepts a
 * snapshot only with the digest of its record.
 */
public final class SnapshotAdvancer {
  /** A tail of at most this many records is left to the caller. */
  static final int MAX_TAIL_RECORD_COUNT = 4_096;

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotAdvancer.class);
  private static final Duration ROUND_DURATION = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** A waiting node continues if the stored snapshot has not advanced for this long. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  /** A leader that would need more rounds asks the other replicas. */
  private static final int MAX_UNASSISTED_ROUND_COUNT = 5;

  /**
   * A longer tail precedes other streams, and may involve other replicas. Shorter ones are many.
   */
  private static final int MIN_LONG_RECORD_COUNT = 16_384;

  private final HistoryReplayer backgroundReplayer;
  private final StoreLink link;
  private final RequestExecutor cluster;
  private final String owner;
  private final WorkerEnvironment environment;
  private final SnapshotWriter snapshots;
  private final Map<AdvanceSnapshotJob, CompletableFuture<Boolean>> endsByJob =
      new ConcurrentHashMap<>();

  public SnapshotAdvancer(
      HistoryReplayer backgroundReplayer,
      StoreLink link,
      RequestExecutor cluster,
      String owner,
      WorkerEnvironment environment) {
    this.backgroundReplayer = backgroundReplayer;
    this.link = link;
    this.cluster = cluster;
    this.owner = owner;
    this.environment = environment;
    snapshots = new SnapshotWriter(new StoreClient(cluster));
  }

  /**
   * Advances the snapshot of a stream in the replicated partition {@code groupId}. Throws only if
   * {@code release} cannot reproduce the history. It may return early, for example if the state can
   * have no snapshot, or the stream grows faster than it replays.
   */
  public void advanceSnapshot(int groupId, StreamHead head, ByteString release) {
    if (head.getNextPosition() <= MAX_TAIL_RECORD_COUNT) {
      return;
    }
    AdvanceSnapshotJob job =
        AdvanceSnapshotJob.newBuilder()
            .setGroupId(groupId)
            .setStreamId(head.getStreamId())
            .setLogicVersion(head.getPin().getLogicVersion())
            .setRelease(release)
            .build();
    // A former leader's cancellation must not stop the copies of its successor.
    JobRequest copy =
        JobRequest.newBuilder()
            .setJobId(
                "replica/%d/%s/%s/%s"
                    .formatted(groupId, owner, Hashes.formatHex(release), head.getStreamId()))
            .setAdvanceSnapshot(job)
            .build();
    try (ReplicaJobs replicas = new ReplicaJobs(cluster, groupId, copy)) {
      runExclusively(job, replicas);
    } catch (PinlogException e) {
      if (HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      LOG.debug("Stream {}: cannot advance its snapshot", head.getStreamId(), e);
    }
  }

  /** Returns the background replayer for reads of {@code groupId} that may be stale. */
  HistoryReplayer getReplayer(int groupId) {
    return HistoryReplayer.PREFERS_LINK ? createLinkedReplayer(groupId) : backgroundReplayer;
  }

  private HistoryReplayer createLinkedReplayer(int groupId) {
    return backgroundReplayer.withStore(
        new StoreClient(query -> link.queryReplica(groupId, query)));
  }

  /** Runs the job of another node, which leads the stream's partition. */
  public void runJob(AdvanceSnapshotJob job) {
    runExclusively(job, null);
  }

  /** A preparation and its standby need the same snapshot, so the second waits for the first. */
  private void runExclusively(AdvanceSnapshotJob job, @Nullable ReplicaJobs replicas) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    for (var other = endsByJob.putIfAbsent(job, end);
        other != null;
        other = endsByJob.putIfAbsent(job, end)) {
      Futures.await(other.copy());
    }
    try {
      new Advance(job, replicas).runRounds();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "The replay of " + job.getStreamId() + " was stopped", e);
    } finally {
      endsByJob.remove(job);
      end.complete(true);
    }
  }

  /** One node's replay of one stream. Positions are those of the next record. */
  private final class Advance {
    private final AdvanceSnapshotJob job;
    private final @Nullable ReplicaJobs replicas;
    private final HistoryReplayer sharedReplayer;
    private @Nullable HydratedState state;
    private CompletableFuture<?> write = CompletableFuture.completedFuture(true);

    // A pass ends at the head that it found at its start.
    private long passEndPosition;
    private long passRecordCount = Long.MAX_VALUE;

    private long restoredPosition = -1;
    private long observedPosition;
    private long observationNanos;

    Advance(AdvanceSnapshotJob job, @Nullable ReplicaJobs replicas) {
      this.job = job;
      this.replicas = replicas;
      sharedReplayer =
          replicas == null ? createLinkedReplayer(job.getGroupId()) : getReplayer(job.getGroupId());
    }

    void runRounds() throws InterruptedException {
      while (true) {
        FirstPage page = sharedReplayer.loadStream(job.getStreamId(), job.getRelease());
        StreamHead head = page.head();
        long storedPosition = head.getNextPosition() - page.getTailRecordCount();
        long position = Math.max(storedPosition, getOwnPosition());
        if (head.getPin().getLogicVersion() != job.getLogicVersion()
            || !isCatchingUp(position, head.getNextPosition())) {
          break;
        }
        if (replicas != null) {
          replicas.pollJobs();
        }
        if (isAnotherNodeFaster(storedPosition)) {
          environment.sleepFor(POLL_INTERVAL);
        } else if (!runRound(page, storedPosition, head.getNextPosition() - position)) {
          break;
        }
      }
      Futures.await(write);
    }

    private long getOwnPosition() {
      return state == null ? 0 : state.getInstance().getNextPosition();
    }

    /** Returns whether a long tail remains, and each pass so far has been shorter than the last. */
    private boolean isCatchingUp(long position, long headPosition) {
      long lag = headPosition - position;
      if (position >= passEndPosition) {
        if (lag >= passRecordCount) {
          return false;
        }
        passEndPosition = headPosition;
        passRecordCount = lag;
      }
      // A hot stream grows again before its leader reads another node's snapshot.
      return lag > (replicas == null ? MAX_TAIL_RECORD_COUNT / 4 : MAX_TAIL_RECORD_COUNT);
    }

    private boolean isAnotherNodeFaster(long storedPosition) {
      long nowNanos = environment.getNanoTime();
      if (storedPosition > observedPosition) {
        observedPosition = storedPosition;
        observationNanos = nowNanos;
      }
      return storedPosition > Math.max(getOwnPosition(), restoredPosition)
          && state != null
          && nowNanos - observationNanos < STALL_TIMEOUT.toNanos()
          && (replicas == null || replicas.hasRunningJob());
    }

    /** Returns false if the replay must end. */
    private boolean runRound(FirstPage page, long storedPosition, long remainingCount) {
      if (remainingCount <= MIN_LONG_RECORD_COUNT) {
        return tryStoreSnapshot(sharedReplayer, replayRound(sharedReplayer, page, storedPosition));
      }
      // A write can take until its timeout, so the core is released before waiting for one.
      return sharedReplayer
          .<Optional<Boolean>>runOnReservedCore(
              reserved -> {
                HydratedState current = replayRound(reserved, page, storedPosition);
                return write.isDone()
                    ? Optional.of(tryStoreSnapshot(reserved, current))
                    : Optional.empty();
              })
          .orElseGet(() -> tryStoreSnapshot(sharedReplayer, Objects.requireNonNull(state)));
    }

    private HydratedState replayRound(
        HistoryReplayer replayer, FirstPage page, long storedPosition) {
      // The first round includes cold code, so its rate would involve the other replicas
      // needlessly.
      boolean isFirst = state == null;
      HydratedState current = state;
      if (current == null || storedPosition > Math.max(getOwnPosition(), restoredPosition)) {
        restoredPosition = storedPosition;
        HydratedState restored =
            replayer
                .runCalls(runner -> replayer.startRehydration(page, job.getRelease(), runner))
                .replayWhile(() -> false);
        // An unreadable snapshot gives an empty state.
        if (current == null || restored.getInstance().getNextPosition() > getOwnPosition()) {
          current = restored;
        }
      }
      state = current;
      long startPosition = getOwnPosition();
      long endNanos = environment.getNanoTime() + ROUND_DURATION.toNanos();
      HistoryReplayer.Replay replay = replayer.resumeRehydration(current, page.head());
      replay.replayWhile(() -> environment.getNanoTime() - endNanos < 0);
      long maxUnassistedCount = MAX_UNASSISTED_ROUND_COUNT * (getOwnPosition() - startPosition);
      if (replicas != null
          && !isFirst
          && replay.getRemainingRecordCount()
              > Math.max(MIN_LONG_RECORD_COUNT, maxUnassistedCount)) {
        replicas.startJobs();
      }
      return current;
    }

    /** Returns false if a snapshot is due, but cannot be stored. */
    private boolean tryStoreSnapshot(HistoryReplayer replayer, HydratedState current) {
      if (!current.getInstance().hasDefinition() || !SnapshotWriter.isDue(current, 0)) {
        return true;
      }
      Futures.await(write);
      Optional<Snapshot> snapshot =
          replayer
              .runCalls(
                  runner ->
                      Optional.ofNullable(
                          snapshots.createIfDue(current, current.getInstance(), 0, runner)))
              .filter(
                  created -> created.getSerializedSize() <= RequestValidator.MAX_SNAPSHOT_BYTES);
      snapshot.ifPresent(created -> write = snapshots.startWrite(current, created));
      return snapshot.isPresent();
    }
  }
}
