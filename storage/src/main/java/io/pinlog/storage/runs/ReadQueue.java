package io.pinlog.storage.runs;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BiConsumer;

/**
 * Runs one kind of background read for a node's stores in turn, for a bounded share of the time.
 */
final class ReadQueue {
  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();

  private final RunEnvironment environment;
  private final int pauseFactor;
  private final BiConsumer<RunStore, Commit> step;
  private final SequencedSet<RunStore> pendingStores = new LinkedHashSet<>();

  /** Whether a step is scheduled or running. */
  private boolean active;

  /** After each {@code step}, the queue pauses for {@code pauseFactor} times its duration. */
  ReadQueue(RunEnvironment environment, int pauseFactor, BiConsumer<RunStore, Commit> step) {
    this.environment = environment;
    this.pauseFactor = pauseFactor;
    this.step = step;
  }

  /** Ensures that a step for {@code store} starts after this call. */
  synchronized void addStore(RunStore store) {
    pendingStores.add(store);
    if (!active) {
      active = true;
      environment.scheduleTask(0, this::runStep);
    }
  }

  private void runStep() {
    RunStore store;
    synchronized (this) {
      active = !pendingStores.isEmpty();
      if (!active) {
        return;
      }
      store = pendingStores.removeFirst();
    }
    long startNanos = System.nanoTime();
    Commit commit = store.state.retainUsableCommit();
    if (commit != null) {
      try {
        step.accept(store, commit);
      } finally {
        commit.layout().references.release();
      }
    }
    environment.scheduleTask(
        Math.min(MAX_PAUSE_NANOS, pauseFactor * (System.nanoTime() - startNanos)), this::runStep);
  }
}
