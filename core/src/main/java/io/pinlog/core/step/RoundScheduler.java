package io.pinlog.core.step;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;

/**
 * Paces a node's work in rounds, so that its CPU time follows its load (journal/rounds.md).
 *
 * <p>A round sends the worker one batch, with the previous round's outcomes and the new calls. When
 * the worker has answered, every group proposes its commands and read barriers together, so they
 * share one frame per peer and one sync. The next round starts once those have completed and an
 * interval has passed. If they are late it starts anyway, so a slow worker, disk or network has
 * several rounds in flight, and delays no other group for long.
 *
 * <p>Confined to the node's event loop. It decides only when work runs, never its result.
 */
public final class RoundScheduler {
  // An unfinished round delays the next by a second interval, within these limits.
  static final long MIN_OVERRUN_NANOS = 2_000_000;
  private static final long MAX_OVERRUN_NANOS = 5_000_000;

  private static final long LONG_INTERVAL_NANOS = 16_000_000;
  private static final long LONG_INTERVAL_MEMORY_NANOS = 1_000_000_000;

  /** The node's event loop. */
  public interface Loop {
    long getNanoTime();

    /** Queues {@code task}. Thread-safe. */
    void runOnLoop(Runnable task);

    /** Runs {@code task} after {@code delayNanos}, instead of the previous timer's. */
    void setTimer(long delayNanos, Runnable task);
  }

  /**
   * A round's interval grows with the square root of its calls after the first. So a lone caller
   * never waits, and callers who await each response lose little throughput.
   */
  public record Pacing(long unitNanos, long maxIntervalNanos) {
    private static final Pacing SATURATED = new Pacing(12_000_000, 48_000_000);
    private static final int SATURATED_CPU_PERCENT = 75;
    private static final int UNSATURATED_CPU_PERCENT = 55;

    /** Excludes the cluster of a warm-up, whose closed loop would slow down. */
    private static final int MIN_SATURATED_PEER_COUNT = 4;

    /**
     * One core overlaps none of a round's fixed costs, so it needs far longer intervals. Those
     * costs grow with the peers that get a frame.
     */
    public static Pacing forNode(int coreCount, int peerCount) {
      return coreCount == 1
          ? new Pacing(12_000_000, Math.min(24_000_000, 8_000_000 + 2_000_000L * peerCount))
          : new Pacing(1_250_000, 5_000_000);
    }

    /**
     * Returns the pacing that follows this one. A single core that runs short gets longer rounds,
     * which save it a sixth of its CPU time at 1,000 steps/s (journal/many-connections.md).
     */
    public Pacing adaptToLoad(int coreCount, int peerCount, int cpuPercent) {
      int minPercent = equals(SATURATED) ? UNSATURATED_CPU_PERCENT : SATURATED_CPU_PERCENT;
      return coreCount == 1 && peerCount >= MIN_SATURATED_PEER_COUNT && cpuPercent >= minPercent
          ? SATURATED
          : forNode(coreCount, peerCount);
    }

    long computeIntervalNanos(int callCount) {
      return Math.min(maxIntervalNanos, (long) (unitNanos * Math.sqrt(Math.max(0, callCount - 1))));
    }
  }

  private static final class Round {
    boolean isExecuting;
    int openEntryCount;
  }

  private final Loop loop;
  private Pacing pacing;
  private IntSupplier dispatcher = () -> 0;
  private List<Runnable> proposers = new ArrayList<>();
  private Round round = new Round();
  private long intervalEndNanos;
  private volatile long lastIntervalNanos;
  private long longIntervalsEndNanos;
  private long overrunNanos;
  private long timerNanos;
  private boolean isTimerSet;
  private boolean isCheckQueued;
  private boolean isRequested;

  public RoundScheduler(Loop loop, Pacing pacing) {
    this.loop = loop;
    this.pacing = pacing;
    intervalEndNanos = loop.getNanoTime();
    longIntervalsEndNanos = intervalEndNanos;
  }

  public void adaptPacing(int coreCount, int peerCount, int cpuPercent) {
    pacing = pacing.adaptToLoad(coreCount, peerCount, cpuPercent);
  }

  /** {@code dispatcher} sends a round's batch to the worker, and returns its number of calls. */
  public void setDispatcher(IntSupplier dispatcher) {
    this.dispatcher = dispatcher;
  }

  /** Returns the interval of the last round that had calls. Thread-safe. */
  public long getIntervalNanos() {
    return lastIntervalNanos;
  }

  /** Returns whether a recent round was so long that a commit may as well wait for a tick. */
  public boolean hasLongIntervals() {
    return longIntervalsEndNanos - loop.getNanoTime() > 0;
  }

  /** Makes sure that another round starts. */
  public void requestRound() {
    if (!isRequested) {
      isRequested = true;
      queueCheck();
    }
  }

  /** Runs {@code proposer} together with the others, in this round or the next. */
  public void addProposer(Runnable proposer) {
    proposers.add(proposer);
    queueCheck();
  }

  /** Makes the round wait for {@code entry}. Only a running proposer may call this. */
  public void addEntry(CompletableFuture<?> entry) {
    Round owner = round;
    owner.openEntryCount++;
    var _ =
        entry.whenComplete(
            (_, _) ->
                loop.runOnLoop(
                    () -> {
                      if (--owner.openEntryCount == 0) {
                        queueCheck();
                      }
                    }));
  }

  /**
   * Reports a batch from the worker. One that arrives outside its round is proposed at once only if
   * {@code isAwaited} by a client.
   */
  public void finishExecution(boolean isAwaited) {
    if (round.isExecuting || isAwaited) {
      round.isExecuting = false;
      runProposers();
      queueCheck();
    }
  }

  /** The check follows the loop's queued tasks, so that their work joins the round. */
  private void queueCheck() {
    if (!isCheckQueued) {
      isCheckQueued = true;
      loop.runOnLoop(
          () -> {
            isCheckQueued = false;
            startRoundIfDue();
          });
    }
  }

  private void startRoundIfDue() {
    if (!isRequested && proposers.isEmpty()) {
      return;
    }
    boolean isFinished = !round.isExecuting && round.openEntryCount == 0;
    long startNanos = intervalEndNanos + (isFinished ? 0 : overrunNanos);
    long nowNanos = loop.getNanoTime();
    if (nowNanos - startNanos >= 0) {
      startRound(nowNanos);
    } else if (!isTimerSet || timerNanos != startNanos) {
      isTimerSet = true;
      timerNanos = startNanos;
      loop.setTimer(
          startNanos - nowNanos,
          () -> {
            isTimerSet = false;
            queueCheck();
          });
    }
  }

  private void startRound(long nowNanos) {
    boolean isWorkerLate = round.isExecuting;
    isRequested = false;
    round = new Round();
    int callCount = dispatcher.getAsInt();
    round.isExecuting = callCount > 0;
    long intervalNanos = pacing.computeIntervalNanos(callCount);
    intervalEndNanos = nowNanos + intervalNanos;
    overrunNanos = Math.clamp(intervalNanos, MIN_OVERRUN_NANOS, MAX_OVERRUN_NANOS);
    if (callCount > 0) {
      lastIntervalNanos = intervalNanos;
    }
    if (intervalNanos >= LONG_INTERVAL_NANOS) {
      longIntervalsEndNanos = nowNanos + LONG_INTERVAL_MEMORY_NANOS;
    }
    if (callCount == 0 || isWorkerLate) {
      runProposers();
    }
    // Sets the timer for the proposers that wait for the worker.
    queueCheck();
  }

  private void runProposers() {
    List<Runnable> running = proposers;
    proposers = new ArrayList<>();
    running.forEach(Runnable::run);
  }
}
