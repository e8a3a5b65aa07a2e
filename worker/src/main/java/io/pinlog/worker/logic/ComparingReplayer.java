package io.pinlog.worker.logic;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replays streams, and compares the query result at each head with that of a baseline release.
 * Thread-safe; blocks.
 */
public final class ComparingReplayer {
  /** Several batches run at a time, and a state needs more heap than its JSON. */
  private static final int BATCH_SHARE_DIVISOR = 32;

  private static final long SLOW_REPLAY_NANOS = 2_000_000;
  private static final int SLOW_REPLAY_BACKOFF_FACTOR = 8;

  /**
   * A state at {@code head}, and how its query result differs from that of {@code baseline}, if
   * any.
   */
  public record Result(
      StreamHead head, HydratedState state, ByteString baseline, List<FieldChange> fieldChanges) {}

  private final HistoryReplayer replayer;
  private final LogicWatchdog watchdog;
  private volatile long nextSharedPageNanos;

  public ComparingReplayer(HistoryReplayer replayer, LogicWatchdog watchdog) {
    this.replayer = replayer;
    this.watchdog = watchdog;
    nextSharedPageNanos = watchdog.getNanoTime();
  }

  /**
   * Like {@link HistoryReplayer#replayStreams}. A stream is compared with the first of its baseline
   * releases that can replay it, if any. Fails with {@code LIMIT_EXCEEDED} if the states of several
   * streams are too large to hold together.
   */
  public List<Result> replayStreams(
      List<HistoryStart> starts,
      ReplayStarter starter,
      Function<StreamHead, Iterable<ByteString>> baselinesByHead) {
    Map<String, Replay> baselines = new ConcurrentHashMap<>();
    BatchLimit limit =
        new BatchLimit(
            starts.size() == 1
                ? Long.MAX_VALUE
                : watchdog.getHeapShareBytes() / BATCH_SHARE_DIVISOR);
    List<Replay> replays =
        replayer.replayStreams(
            starts,
            (index, page, runner) -> {
              Replay replay = limit.addState(starter.startReplay(index, page, runner), runner);
              ByteString release =
                  Iterables.getFirst(baselinesByHead.apply(page.head()), ByteString.EMPTY);
              // Most histories fit in one page, which then serves both releases.
              if (!release.isEmpty() && page.snapshot() == null && page.reachesHead()) {
                replayUnlessSlow(
                    () -> limit.addState(replayer.startRehydration(page, release, runner), runner),
                    baselines);
              }
              return replay;
            });
    // If a baseline only lacked time or memory, no later one may replace it.
    Set<String> uncomparedIds = new HashSet<>();
    for (int rank = 0; ; rank++) {
      List<HistoryStart> remaining = new ArrayList<>();
      for (StreamHead head : Lists.transform(replays, Replay::getHead)) {
        if (!baselines.containsKey(head.getStreamId())
            && !uncomparedIds.contains(head.getStreamId())) {
          Streams.stream(baselinesByHead.apply(head))
              .skip(rank)
              .findFirst()
              .ifPresent(
                  release ->
                      remaining.add(HistoryReplayer.createStart(head.getStreamId(), release)));
        }
      }
      if (remaining.isEmpty()) {
        break;
      }
      loadBaselines(remaining, baselines, uncomparedIds, limit);
    }
    if (baselines.isEmpty()) {
      return Lists.transform(
          replays,
          replay ->
              new Result(replay.getHead(), replay.replayToHead(), ByteString.EMPTY, List.of()));
    }
    List<Replay> alignedReplays =
        replays.stream()
            .map(replay -> alignHeads(replay, baselines.get(replay.getHead().getStreamId())))
            .toList();
    return replayer.runFinalCalls(
        runner ->
            alignedReplays.stream()
                .map(
                    replay ->
                        compareReplays(
                            replay, baselines.get(replay.getHead().getStreamId()), runner))
                .toList());
  }

  /** The baseline may be the expensive code that a fix replaces. Its snapshots then cost less. */
  private void replayUnlessSlow(Supplier<Replay> baseline, Map<String, Replay> baselines) {
    long startNanos = watchdog.getNanoTime();
    if (startNanos - nextSharedPageNanos >= 0) {
      tryReplay(() -> List.of(baseline.get()), baselines);
      long durationNanos = watchdog.getNanoTime() - startNanos;
      if (durationNanos > SLOW_REPLAY_NANOS) {
        nextSharedPageNanos = startNanos + SLOW_REPLAY_BACKOFF_FACTOR * durationNanos;
      }
    }
  }

  private void loadBaselines(
      List<HistoryStart> starts,
      Map<String, Replay> baselines,
      Set<String> uncomparedIds,
      BatchLimit limit) {
    ReplayStarter starter =
        (index, page, runner) ->
            limit.addState(
                replayer.startRehydration(page, starts.get(index).getRelease(), runner), runner);
    PinlogException failure = tryReplay(() -> replayer.replayStreams(starts, starter), baselines);
    if (failure != null && starts.size() > 1) {
      starts.forEach(start -> loadBaselines(List.of(start), baselines, uncomparedIds, limit));
    } else if (failure != null && !HistoryReplayer.isDivergence(failure)) {
      uncomparedIds.add(starts.getFirst().getStreamId());
    }
  }

  /**
   * Returns the failure, and adds nothing to {@code baselines}, if a history cannot be reproduced.
   */
  private static @Nullable PinlogException tryReplay(
      Supplier<List<Replay>> replays, Map<String, Replay> baselines) {
    try {
      replays.get().forEach(replay -> baselines.put(replay.getHead().getStreamId(), replay));
      return null;
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      return e;
    }
  }

  /** Advances {@code replay} past the records that were appended before its baseline was read. */
  private Replay alignHeads(Replay replay, @Nullable Replay baseline) {
    HydratedState state = replay.replayToHead();
    if (baseline == null || !state.getInstance().hasDefinition()) {
      return replay;
    }
    Replay aligned = replayer.resumeSegment(state, baseline.getHead());
    aligned.replayToHead();
    return aligned;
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

  private static Result compareReplays(
      Replay replay, @Nullable Replay baseline, LogicRunner runner) {
    HydratedState state = replay.replayToHead();
    List<FieldChange> changes =
        baseline == null || !state.getInstance().hasDefinition()
            ? List.of()
            : runner.runLogic(
                new CallKey(CallKind.QUERY, state.getRelease()),
                () ->
                    StateComparison.compareViews(
                        baseline.replayToHead().getInstance(), state.getInstance()));
    ByteString release = baseline == null ? ByteString.EMPTY : baseline.replayToHead().getRelease();
    return new Result(replay.getHead(), state, release, changes);
  }
}
