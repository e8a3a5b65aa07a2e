package io.pinlog.worker.stream;

import io.pinlog.api.RequestValidator;
import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.client.Futures;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.FirstPage;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.LogicRunner;
import io.pinlog.worker.ownership.OwnedPartition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Replays streams for every {@link Standby} of a worker. Thread-safe, and every method blocks. */
final class StandbyReplayer {
  private static final int MAX_TAIL_ROUND_COUNT = 8;

  /** The stream's steps wait while this many records are replayed. */
  private static final int MAX_ATTACHMENT_RECORD_COUNT = 2_048;

  private final StreamScheduler scheduler;
  private final StreamServices services;
  private final HistoryReplayer backgroundReplayer;
  private final SnapshotAdvancer advancer;
  private final Semaphore unthrottledPermit = new Semaphore(1, true);

  StandbyReplayer(
      StreamScheduler scheduler, HistoryReplayer backgroundReplayer, SnapshotAdvancer advancer) {
    this.advancer = advancer;
    this.scheduler = scheduler;
    this.services = scheduler.services;
    this.backgroundReplayer = backgroundReplayer;
  }

  /**
   * Replays each stream on its release, stores the snapshots that are due and caches the states.
   *
   * @param unstorableIds receives the uncached streams whose state can have no snapshot
   */
  void catchUpStreams(
      OwnedPartition partition, List<HistoryStart> streams, Consumer<String> unstorableIds) {
    List<HistoryStart> starts = listUnfollowedStreams(partition, streams);
    List<CompletableFuture<?>> writes = new ArrayList<>();
    List<HistoryReplayer.Replay> replays = startReplays(partition, starts);
    for (int index = 0; index < replays.size(); index++) {
      HistoryReplayer.Replay replay = replays.get(index);
      if (replay.getRemainingRecordCount() > SnapshotAdvancer.MAX_TAIL_RECORD_COUNT) {
        HistoryStart start = starts.get(index);
        advancer.advanceSnapshot(partition.getGroupId(), replay.getHead(), start.getRelease());
        replay = startReplays(partition, List.of(start)).getFirst();
      }
      HydratedState state = replay.replayToHead();
      replayTail(state);
      boolean isUnstorable = false;
      if (SnapshotWriter.isDue(state, 0)) {
        Optional<Snapshot> snapshot =
            services.watchdog().runCalls(runner -> createSnapshot(state, runner));
        // A snapshot that only lacked memory stays due, unlike one that failed.
        isUnstorable =
            snapshot.isPresent()
                ? snapshot.get().getSerializedSize() > RequestValidator.MAX_SNAPSHOT_BYTES
                : !SnapshotWriter.isDue(state, 0);
        snapshot.ifPresent(created -> writes.add(services.snapshots().startWrite(state, created)));
      }
      String streamId = replay.getHead().getStreamId();
      if (scheduler.cache.findStream(streamId) != null) {
        // Not awaited: the code that the deploy replaces may occupy the stream indefinitely.
        scheduler.submitOperation(
            partition,
            streamId,
            new Operation.Action<>(
                session -> attachState(session, state),
                /* isRead= */ false,
                new CompletableFuture<Boolean>()));
      } else if (isUnstorable) {
        unstorableIds.accept(streamId);
      }
    }
    writes.forEach(Futures::await);
  }

  private List<HistoryReplayer.Replay> startReplays(
      OwnedPartition partition, List<HistoryStart> starts) {
    HistoryReplayer replayer = advancer.getReplayer(partition.getGroupId());
    return replayer.startReplays(
        starts,
        (index, page, runner) ->
            replayer.startRehydration(page, starts.get(index).getRelease(), runner));
  }

  /**
   * Returns by stream ID the number of records after the release's stored snapshot, where it
   * exceeds {@code maxLag} and no step keeps that snapshot current.
   */
  Map<String, Long> measureLags(OwnedPartition partition, List<HistoryStart> streams, long maxLag) {
    Map<String, Long> lags = new LinkedHashMap<>();
    backgroundReplayer.startReplays(
        listUnfollowedStreams(partition, streams),
        (_, page, _) -> {
          if (page.getTailRecordCount() > maxLag + computeSnapshotInterval(page)) {
            lags.put(page.head().getStreamId(), page.getTailRecordCount());
          }
          return backgroundReplayer.skipStream(page.head());
        });
    return lags;
  }

  /** A large state has a long tail under any release, because its snapshots are rare. */
  private static long computeSnapshotInterval(FirstPage page) {
    Snapshot snapshot = page.snapshot();
    return snapshot == null ? 0 : snapshot.getState().size() / HydratedState.RECORD_COST;
  }

  /** A state that was cached in another term may be far behind the stored head. */
  private List<HistoryStart> listUnfollowedStreams(
      OwnedPartition partition, List<HistoryStart> streams) {
    return streams.stream()
        .filter(
            start -> {
              CachedStream cached = scheduler.cache.findStream(start.getStreamId());
              return cached == null
                  || cached.confirmedTerm != partition.getTerm()
                  || cached.lacksState(start.getRelease());
            })
        .toList();
  }

  private Optional<Snapshot> createSnapshot(HydratedState state, LogicRunner runner) {
    return Optional.ofNullable(
        services.snapshots().createIfDue(state, state.getInstance(), 0, runner));
  }

  /** Replays what a hot stream has appended meanwhile, which a throttled replay might never do. */
  private void replayTail(HydratedState state) {
    long previousLag = Long.MAX_VALUE;
    boolean hasPermit = false;
    try {
      for (int round = 0; round < MAX_TAIL_ROUND_COUNT; round++) {
        WorkflowInstance instance = state.getInstance();
        CachedStream cached = scheduler.cache.findStream(instance.getStreamId());
        if (cached == null) {
          return;
        }
        StreamHead head = cached.getHead();
        long lag = head.getNextPosition() - instance.getNextPosition();
        if (lag <= Standby.TARGET_LAG_RECORD_COUNT || lag >= previousLag) {
          return;
        } else if (hasPermit) {
          previousLag = lag;
          services.replayer().resumeRehydration(state, head).replayToHead();
        } else {
          unthrottledPermit.acquireUninterruptibly();
          hasPermit = true;
        }
      }
    } finally {
      unthrottledPermit.release(hasPermit ? 1 : 0);
    }
  }

  /** Runs between the stream's steps. Returns whether {@code state} was cached. */
  private static boolean attachState(StreamSession session, HydratedState state) {
    StreamHead head = session.getHead();
    WorkflowInstance instance = state.getInstance();
    if (!session.stream.lacksState(state.getRelease())
        || !instance.getPin().equals(head.getPin())
        || head.getNextPosition() - instance.getNextPosition() > MAX_ATTACHMENT_RECORD_COUNT) {
      return false;
    }
    session.services.replayer().resumeRehydration(state, head).replayToHead();
    if (!state.getInstance().getDigest().equals(head.getDigest())) {
      return false;
    }
    session.cacheState(state);
    return true;
  }
}
