package io.pinlog.storage.runs;

import io.pinlog.storage.runs.file.RunKind;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's merges of one kind of run, one at a time and most urgent first. A pause follows
 * each step and shrinks as the backlog grows, so merges take only the disk bandwidth that they
 * need.
 */
final class MergeQueue {
  /** The rate of a merge that has just become due. It rises eightfold with each further fan-in. */
  private static final double BASE_BYTES_PER_SECOND = 48 << 20;

  private static final double RATE_GROWTH = 8;

  private final RunEnvironment environment;
  private final RunKind kind;

  /** Whether a step is scheduled or running. */
  private boolean active;

  private volatile @Nullable Merge current;

  MergeQueue(RunEnvironment environment, RunKind kind) {
    this.environment = environment;
    this.kind = kind;
  }

  synchronized void startIfIdle() {
    if (!active && getMaxUrgency() > 0) {
      active = true;
      environment.scheduleTask(0, this::runStep);
    }
  }

  boolean isMerging(RunStore store) {
    Merge merge = current;
    return merge != null && merge.store.equals(store);
  }

  void cancelMerge(RunStore store) {
    Merge merge = current;
    if (merge != null && merge.store.equals(store)) {
      merge.endMerge();
    }
  }

  private void runStep() {
    Merge merge = current == null ? selectMerge() : current;
    if (merge != null) {
      long stepBytes = merge.runStep();
      if (merge.hasEnded()) {
        current = null;
      }
      double bytesPerSecond =
          BASE_BYTES_PER_SECOND * Math.pow(RATE_GROWTH, Math.max(0, getMaxUrgency() - 1));
      environment.scheduleTask((long) (stepBytes * 1e9 / bytesPerSecond), this::runStep);
    }
  }

  /** A merge without enough disk space is considered again after the next flush. */
  private synchronized @Nullable Merge selectMerge() {
    current =
        environment.stores.stream()
            .filter(
                store ->
                    getUrgency(store) > 0
                        && store.state.isUsable()
                        && Merge.hasSpace(
                            store, store.files.getMergePlan().estimateOutputBytes(kind)))
            .max(Comparator.comparingDouble(this::getUrgency))
            .map(store -> new Merge(store, kind))
            .orElse(null);
    active = current != null;
    return current;
  }

  private double getMaxUrgency() {
    return environment.stores.stream().mapToDouble(this::getUrgency).max().orElse(0);
  }

  private double getUrgency(RunStore store) {
    return store.files.getMergePlan().getUrgency(kind);
  }
}
