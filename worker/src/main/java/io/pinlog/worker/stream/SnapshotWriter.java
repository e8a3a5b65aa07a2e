package io.pinlog.worker.stream;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.LogicWatchdog;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes snapshots in the background once replaying the tail costs more than a snapshot. Snapshots
 * are a cache, so one that fails or exceeds the memory budget is skipped.
 */
final class SnapshotWriter {
  /** For a cached stream. A failover replays the tails of all active streams at once. */
  static final long MIN_COST_AFTER_STEP = 16 << 10;

  /** For a stream that has just been rehydrated, and probably will be again. */
  static final long MIN_COST_AFTER_REHYDRATION = 8 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotWriter.class);
  private static final long MAX_IN_FLIGHT_BYTES = 16 << 20;

  private final StoreClient store;
  private final LogicWatchdog watchdog;
  private final AtomicLong inFlightBytes = new AtomicLong();

  SnapshotWriter(StoreClient store, LogicWatchdog watchdog) {
    this.store = store;
    this.watchdog = watchdog;
  }

  /**
   * Also requires a tail as large as the last snapshot, so snapshot writes are linear in the
   * history.
   */
  void writeIfDue(HydratedState state, long minCost) {
    if (state.getReplayCost() < Math.max(minCost, state.getSnapshotBytes())
        || inFlightBytes.get() > MAX_IN_FLIGHT_BYTES
        || !state.getInstance().hasDefinition()) {
      return;
    }
    String streamId = state.getInstance().getStreamId();
    Snapshot snapshot;
    try {
      snapshot = watchdog.runLogic(state.getInstance()::createSnapshot);
    } catch (PinlogException e) {
      LOG.warn("Stream {}: cannot create a snapshot: {}", streamId, e.getMessage());
      // Doubles the interval between attempts.
      state.recordSnapshot(2 * state.getReplayCost());
      return;
    }
    int byteCount = snapshot.getSerializedSize();
    state.recordSnapshot(snapshot.getState().size());
    inFlightBytes.addAndGet(byteCount);
    store
        .putSnapshots(List.of(snapshot))
        .whenComplete(
            (result, error) -> {
              inFlightBytes.addAndGet(-byteCount);
              if (error != null && !PinlogException.from(error).isRetryable()) {
                LOG.warn("Stream {}: cannot store a snapshot: {}", streamId, error.getMessage());
              }
            });
  }
}
