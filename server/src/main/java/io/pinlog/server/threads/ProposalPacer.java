package io.pinlog.server.threads;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Makes all groups of a node propose in common rounds, whose entries share one frame per peer and
 * one fsync per replica. A round starts when the previous one has been applied or has timed out, so
 * an idle node proposes at once, and a slow network still has several rounds in flight.
 */
public final class ProposalPacer {
  private static final long ROUND_TIMEOUT_NANOS = 2_000_000;

  private final Executor loop;
  private final EventExecutor timer;
  private final List<CompletableFuture<?>> roundEntries = new ArrayList<>();
  private List<Runnable> proposers = new ArrayList<>();
  private CompletableFuture<?> round = CompletableFuture.allOf();
  private long roundDeadlineNanos;

  /** {@code loop} and {@code timer} must use the same thread. */
  ProposalPacer(Executor loop, EventExecutor timer) {
    this.loop = loop;
    this.timer = timer;
  }

  /** Runs {@code proposer} on the event loop, in the next round. Thread-safe. */
  public void scheduleProposer(Runnable proposer) {
    synchronized (this) {
      proposers.add(proposer);
      if (proposers.size() > 1) {
        return;
      }
    }

    loop.execute(this::scheduleRound);
  }

  /** Adds an entry to the round. Only a running proposer may call this. */
  public void addEntry(CompletableFuture<?> result) {
    roundEntries.add(result);
  }

  /** Only a round that has a successor needs a timer, and wakes the loop when it ends. */
  private void scheduleRound() {
    CompletableFuture<?> previous = round;
    long remainingNanos = roundDeadlineNanos - timer.ticker().nanoTime();
    if (previous.isDone() || remainingNanos <= 0) {
      startRound();
      return;
    }

    Future<?> timeout =
        timer.schedule(() -> previous.complete(null), remainingNanos, TimeUnit.NANOSECONDS);
    previous.whenComplete(
        (_, _) ->
            loop.execute(
                () -> {
                  timeout.cancel(false);
                  startRound();
                }));
  }

  private void startRound() {
    takeProposers().forEach(Runnable::run);
    round = CompletableFuture.allOf(roundEntries.toArray(CompletableFuture<?>[]::new));
    roundEntries.clear();
    roundDeadlineNanos = timer.ticker().nanoTime() + ROUND_TIMEOUT_NANOS;
  }

  private synchronized List<Runnable> takeProposers() {
    List<Runnable> taken = proposers;
    proposers = new ArrayList<>();
    return taken;
  }
}
