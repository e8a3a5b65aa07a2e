package io.pinlog.worker.deploy.job;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.v1.Snapshot;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.extension.ReplaySummary;
import io.pinlog.worker.extension.WorkerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Stores a job's snapshots. One small batch at a time is in the partition's log, so that steps do
 * not queue behind it. Thread-safe; blocks.
 */
final class SnapshotBuffer {
  private static final int MAX_BATCH_BYTES = 64 << 10;

  private final WorkerContext context;
  private final StoreClient store;
  private final Lock lock = new ReentrantLock();
  private final List<Snapshot> snapshots = new ArrayList<>();
  private int sizeBytes;

  SnapshotBuffer(WorkerContext context) {
    this.context = context;
    store = new StoreClient(context.getExecutor());
  }

  void addSnapshot(ReplaySummary summary) {
    Snapshot snapshot = summary.snapshot();
    if (snapshot == null) {
      return;
    }
    lock.lock();
    try {
      if (sizeBytes + snapshot.getSerializedSize() > MAX_BATCH_BYTES) {
        flushSnapshots();
      }
      snapshots.add(snapshot);
      sizeBytes += snapshot.getSerializedSize();
    } finally {
      lock.unlock();
    }
  }

  void flushSnapshots() {
    lock.lock();
    try {
      if (!snapshots.isEmpty()) {
        List<Snapshot> batch = List.copyOf(snapshots);
        snapshots.clear();
        sizeBytes = 0;
        Waits.retryAction(context.getEnvironment(), () -> await(store.putSnapshots(batch)));
      }
    } finally {
      lock.unlock();
    }
  }
}
