package io.pinlog.server.cluster;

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
final class ProposalPacer {
  private static final long ROUND_TIMEOUT_MICROS = 2_000;

  private final Executor loop;
  private final EventExecutor timer;
  private final List<CompletableFuture<?>> roundEntries = new ArrayList<>();
  private List<Runnable> proposers = new ArrayList<>();
  private boolean roundActive;

  /** {@code loop} and {@code timer} must use the same thread. */
  ProposalPacer(Executor loop, EventExecutor timer) {
    this.loop = loop;
    this.timer = timer;
  }

  /** Runs {@code proposer} on the event loop, in the next round. Thread-safe. */
  void scheduleProposer(Runnable proposer) {
    synchronized (this) {
      proposers.add(proposer);
      if (roundActive) {
        return;
      }
      roundActive = true;
    }
    loop.execute(this::startRound);
  }

  /** Adds an entry to the round. Only a running proposer may call this. */
  void addEntry(CompletableFuture<?> result) {
    roundEntries.add(result);
  }

  private void startRound() {
    List<Runnable> taken = takeProposers();
    if (taken.isEmpty()) {
      return;
    }
    taken.forEach(Runnable::run);
    CompletableFuture<?> round =
        CompletableFuture.allOf(roundEntries.toArray(CompletableFuture<?>[]::new));
    roundEntries.clear();
    Future<?> timeout =
        timer.schedule(() -> round.complete(null), ROUND_TIMEOUT_MICROS, TimeUnit.MICROSECONDS);
    round.whenComplete(
        (_, _) ->
            loop.execute(
                () -> {
                  timeout.cancel(false);
                  startRound();
                }));
  }

  private synchronized List<Runnable> takeProposers() {
    List<Runnable> taken = proposers;
    proposers = new ArrayList<>();
    roundActive = !taken.isEmpty();
    return taken;
  }
}
