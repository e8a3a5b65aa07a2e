package io.pinlog.local.legacy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Threads that change skewed claims at a fixed rate and record each commit. Each claim belongs to
 * one thread, so its transactions have a known order. They keep trying after the fence closes.
 */
final class LegacyWriters {
  static final int THREAD_COUNT = 48;

  private final LegacyBackend backend;
  private final ClaimModel model;
  private final AtomicIntegerArray revisions;
  private final LongAdder committedChangeCount = new LongAdder();
  private final LongAdder refusedTransactionCount = new LongAdder();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean stopped;
  private volatile @Nullable Exception failure;

  LegacyWriters(LegacyBackend backend, ClaimModel model, AtomicIntegerArray revisions) {
    this.backend = backend;
    this.model = model;
    this.revisions = revisions;
  }

  void startThreads(double changesPerSecond) {
    if (!threads.isEmpty()) {
      throw new IllegalStateException("The legacy writers are already running");
    }
    stopped = false;
    long nanosPerChange = (long) (1e9 * THREAD_COUNT / changesPerSecond);
    for (int index = 0; index < THREAD_COUNT; index++) {
      int threadIndex = index;
      threads.add(
          Thread.ofPlatform()
              .name("legacy-writer-" + index)
              .daemon()
              .start(() -> writeChanges(threadIndex, nanosPerChange)));
    }
  }

  void stopThreads() throws IOException {
    stopped = true;
    threads.forEach(LockSupport::unpark);
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("Interrupted while the legacy writers were stopping", e);
    }
    threads.clear();
    if (failure != null) {
      throw new IOException("A legacy writer failed", failure);
    }
  }

  long getCommittedChangeCount() {
    return committedChangeCount.sum();
  }

  long getRefusedTransactionCount() {
    return refusedTransactionCount.sum();
  }

  private void writeChanges(int threadIndex, long nanosPerChange) {
    SplittableRandom random = new SplittableRandom(model.seed() + threadIndex);
    long dueNanos = System.nanoTime();
    try (LegacyBackend.Session session = backend.openSession()) {
      while (!stopped) {
        long delayNanos = dueNanos - System.nanoTime();
        if (delayNanos > 0) {
          LockSupport.parkNanos(delayNanos);
          continue;
        }
        // The first 1% of the claims get 32% of the transactions.
        int rank =
            (int)
                (Math.pow(random.nextDouble(), 4)
                    * Math.floorDiv(revisions.length(), THREAD_COUNT));
        int claimId = rank * THREAD_COUNT + threadIndex;
        int revision = revisions.get(claimId) + 1;
        int changeCount = model.createChanges(claimId, revision).size();
        if (session.commitRevision(claimId, revision)) {
          revisions.set(claimId, revision);
          committedChangeCount.add(changeCount);
        } else {
          refusedTransactionCount.increment();
        }
        dueNanos += changeCount * nanosPerChange;
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      failure = e;
    }
  }
}
