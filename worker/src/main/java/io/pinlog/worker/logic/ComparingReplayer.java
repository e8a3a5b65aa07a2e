package io.pinlog.worker.logic;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.engine.StateComparison;
import io.pinlog.worker.logic.HistoryReplayer.Replay;
import io.pinlog.worker.logic.HistoryReplayer.ReplayStarter;
import io.pinlog.worker.logic.LogicRunner.CallKey;
import io.pinlog.worker.logic.LogicRunner.CallKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replays streams, and compares the query result at each head with that of a baseline release.
 * Thread-safe; blocks.
 */
public final class ComparingReplayer {
  /** Several batches run at a time, and a state needs more heap than its JSON. */
  private static final int BATCH_SHARE_DIVISOR = 32;

  /** With more records, reading a baseline's snapshot costs less than replaying them again. */
  private static final int MAX_SHARED_RECORD_COUNT = 64;

  private static final long SLOW_REPLAY_NANOS = 2_000_000;
  private static final int SLOW_REPLAY_BACKOFF_FACTOR = 8;

  /**
   * A state at {@code head}, and how its query result differs from that of {@code baseline}, if
   * any.
   */
  public record Result(
      StreamHead head,
      HydratedState state,
      ByteString baseline,
      List<FieldChange> fieldChanges,
      List<FieldChange> unacceptedChanges) {}

  private final HistoryReplayer replayer;
  private final LogicWatchdog watchdog;
  private final BiConsumer<StreamHead, ByteString> storedStateCheck;
  private volatile long nextSharedPageNanos;

  /**
   * @param storedStateCheck throws a divergence if the release must not read the state with which
   *     the segment at the head begins
   */
  public ComparingReplayer(
      HistoryReplayer replayer,
      LogicWatchdog watchdog,
      BiConsumer<StreamHead, ByteString> storedStateCheck) {
    this.replayer = replayer;
    this.watchdog = watchdog;
    this.storedStateCheck = storedStateCheck;
    nextSharedPageNanos = watchdog.getNanoTime();
  }

  /**
   * Like {@link HistoryReplayer#replayStreams}, and compares each stream with the release that
   * {@link Baselines#selectBaseline} selects. Fails with {@code LIMIT_EXCEEDED} if the states of
   * several streams are too large to hold together.
   */
  public List<Result> replayStreams(
      List<HistoryStart> starts,
      ReplayStarter starter,
      Function<StreamHead, Baselines> baselinesByHead) {
    Map<Integer, Comparison> comparisonsByIndex = new ConcurrentSkipListMap<>();
    BatchLimit limit =
        new BatchLimit(
            starts.size() == 1
                ? Long.MAX_VALUE
                : watchdog.getHeapShareBytes() / BATCH_SHARE_DIVISOR);
    replayer.replayStreams(
        starts,
        (index, page, runner) -> {
          Replay replay = limit.addState(starter.startReplay(index, page, runner), runner);
          Comparison comparison =
              new Comparison(replay, baselinesByHead.apply(replay.getHead()), limit);
          comparisonsByIndex.put(index, comparison);
          // Most histories are short, and their page then serves all releases.
          if (page.snapshot() == null
              && page.reachesHead()
              && page.records().size() <= MAX_SHARED_RECORD_COUNT) {
            for (ByteString release : comparison.baselines.listShadows()) {
              runUnlessSlow(() -> comparison.addReplay(release, page, runner));
            }
          }
          return replay;
        });
    List<Comparison> comparisons = List.copyOf(comparisonsByIndex.values());
    List<Comparison> replayed =
        comparisons.stream()
            .filter(comparison -> comparison.state.getInstance().hasDefinition())
            .toList();
    for (Comparison comparison : replayed) {
      storedStateCheck.accept(
          comparison.replayedHead,
          comparison.state.getInstance().getDefinition().getRelease().getId());
    }
    loadShadows(replayed);
    replayed.forEach(Comparison::selectBaseline);
    if (replayed.stream().allMatch(comparison -> comparison.baseline == null)) {
      return comparisons.stream().map(comparison -> comparison.createResult(List.of())).toList();
    }
    return replayer.runFinalCalls(
        runner -> comparisons.stream().map(comparison -> comparison.compare(runner)).toList());
  }

  /** The baseline may be the expensive code that a fix replaces. Its snapshots then cost less. */
  private void runUnlessSlow(Runnable baselineReplay) {
    long startNanos = watchdog.getNanoTime();
    if (startNanos - nextSharedPageNanos >= 0) {
      tryReplay(baselineReplay);
      long durationNanos = watchdog.getNanoTime() - startNanos;
      if (durationNanos > SLOW_REPLAY_NANOS) {
        nextSharedPageNanos = startNanos + SLOW_REPLAY_BACKOFF_FACTOR * durationNanos;
      }
    }
  }

  /** Shares the requests. After a failure, each stream replays by itself what it still needs. */
  private void loadShadows(List<Comparison> comparisons) {
    List<Map.Entry<Comparison, ByteString>> loads = new ArrayList<>();
    for (Comparison comparison : comparisons) {
      comparison.baselines.listShadows().stream()
          .distinct()
          .filter(release -> !comparison.replaysByRelease.containsKey(release))
          .forEach(release -> loads.add(Map.entry(comparison, release)));
    }
    if (loads.size() > 1) {
      tryReplay(() -> loadBaselines(loads));
    }
  }

  private void loadBaselines(List<Map.Entry<Comparison, ByteString>> loads) {
    replayer.startReplays(
        Lists.transform(
            loads,
            load ->
                HistoryReplayer.createStart(
                    load.getKey().replayedHead.getStreamId(), load.getValue())),
        (index, page, runner) ->
            loads.get(index).getKey().addReplay(loads.get(index).getValue(), page, runner));
  }

  private static void tryReplay(Runnable replay) {
    try {
      replay.run();
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
    }
  }

  /** The states of one stream. All are in the same segment, whatever is appended meanwhile. */
  private final class Comparison {
    final StreamHead replayedHead;
    final HydratedState state;
    final Baselines baselines;
    final Map<ByteString, Replay> replaysByRelease = new ConcurrentHashMap<>();
    private final BatchLimit limit;

    /** A baseline that is read later may have a later head, and the others must follow. */
    private StreamHead latestHead;

    Baselines.@Nullable Baseline<HydratedState> baseline;

    Comparison(Replay replay, Baselines baselines, BatchLimit limit) {
      replayedHead = replay.getHead();
      latestHead = replayedHead;
      state = replay.getState();
      this.baselines = baselines;
      this.limit = limit;
    }

    Replay addReplay(ByteString release, FirstPage page, LogicRunner runner) {
      Replay replay =
          limit.addState(replayer.startSegment(page, replayedHead, release, runner), runner);
      replaysByRelease.put(release, replay);
      return replay;
    }

    void selectBaseline() {
      baseline =
          baselines.selectBaseline(
              replayedHead.getStreamId(), this::replayBaseline, this::compareBaselines);
      if (baseline != null) {
        replayer.resumeSegment(state, latestHead).replayToHead();
        advanceBaseline(baseline.state());
      }
    }

    private HydratedState replayBaseline(ByteString release) {
      storedStateCheck.accept(replayedHead, release);
      if (!replaysByRelease.containsKey(release)) {
        loadBaselines(List.of(Map.entry(this, release)));
      }
      Replay replay = requireNonNull(replaysByRelease.get(release));
      HydratedState replayed = replay.replayToHead();
      if (replay.getHead().getNextPosition() > latestHead.getNextPosition()) {
        latestHead = replay.getHead();
      }
      return replayed;
    }

    private List<FieldChange> compareBaselines(HydratedState older, HydratedState newer) {
      advanceBaseline(older);
      advanceBaseline(newer);
      return watchdog.runCalls(runner -> compareViews(older, newer, runner));
    }

    /** If it fails on a new record, the next attempt selects another baseline or none. */
    private void advanceBaseline(HydratedState selected) {
      try {
        replayer.resumeSegment(selected, latestHead).replayToHead();
      } catch (PinlogException e) {
        throw HistoryReplayer.isReplayFailure(e)
            ? new PinlogException(
                ErrorCode.UNAVAILABLE,
                "Stream " + latestHead.getStreamId() + " has changed during its comparison",
                e)
            : e;
      }
    }

    Result compare(LogicRunner runner) {
      return createResult(
          baseline == null ? List.of() : compareViews(baseline.state(), state, runner));
    }

    Result createResult(List<FieldChange> changes) {
      return baseline == null
          ? new Result(replayedHead, state, ByteString.EMPTY, changes, changes)
          : new Result(
              latestHead,
              state,
              baseline.release(),
              changes,
              FieldChanges.listUnaccepted(changes, baseline.acceptedFields()));
    }
  }

  /** Bounds the JSON size of the states that one batch retains. */
  private static final class BatchLimit {
    private long remainingBytes;

    BatchLimit(long maxBytes) {
      remainingBytes = maxBytes;
    }

    Replay addState(Replay replay, LogicRunner runner) {
      remainingBytes -= replay.measureStateBytes(runner);
      if (remainingBytes < 0) {
        throw new PinlogException(
            ErrorCode.LIMIT_EXCEEDED, "The batch's states exceed their share of the heap");
      }
      return replay;
    }
  }

  private static List<FieldChange> compareViews(
      HydratedState baseline, HydratedState other, LogicRunner runner) {
    return runner.runLogic(
        new CallKey(CallKind.QUERY, other.getRelease()),
        () -> StateComparison.compareViews(baseline.getInstance(), other.getInstance()));
  }
}
