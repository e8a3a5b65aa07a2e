package io.pinlog.worker.stream;

import io.pinlog.api.HeadSnapshots;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.LogicRunner;
import io.pinlog.worker.logic.LogicRunner.CallKey;
import io.pinlog.worker.logic.LogicRunner.CallKind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes snapshots in the background once replaying the tail costs more than a snapshot. Snapshots
 * are a cache, so one that fails or exceeds the memory budget is skipped.
 */
final class SnapshotWriter {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotWriter.class);
  private static final long MAX_IN_FLIGHT_BYTES = 16 << 20;

  private final StoreClient store;

  private final AtomicLong inFlightBytes = new AtomicLong();

  SnapshotWriter(StoreClient store) {
    this.store = store;
  }

  /**
   * The tail must be as large as the last snapshot, so snapshot writes are linear in the history.
   */
  static boolean isDue(HydratedState state, long addedCost) {
    return state.getReplayCost() + addedCost
        >= Math.max(HydratedState.MIN_SNAPSHOT_COST, state.getSnapshotBytes());
  }

  /**
   * Estimates {@link #isDue} for an uncached state, after records that end at {@code nextPosition}.
   */
  static boolean endsInterval(long nextPosition, int recordCount, long cost) {
    return nextPosition % Math.ceilDiv(HydratedState.MIN_SNAPSHOT_COST * recordCount, cost)
        < recordCount;
  }

  /**
   * Returns a snapshot of {@code instance}, which is {@code addedCost} ahead of {@code state}, if
   * one is due.
   */
  @Nullable Snapshot createIfDue(
      HydratedState state, WorkflowInstance instance, long addedCost, LogicRunner runner) {
    if (!isDue(state, addedCost)
        || inFlightBytes.get() > MAX_IN_FLIGHT_BYTES
        || !instance.hasDefinition()) {
      return null;
    }
    try {
      return runner.runLogic(
          new CallKey(CallKind.SNAPSHOT, state.getRelease()), instance::createSnapshot);
    } catch (PinlogException e) {
      LOG.warn("Stream {}: cannot create a snapshot: {}", instance.getStreamId(), e.getMessage());
      // Doubles the interval between attempts.
      state.recordSnapshot(2 * (state.getReplayCost() + addedCost));
      return null;
    }
  }

  /**
   * Returns a snapshot of {@code instance} if it fits the stream's head. After one that is larger
   * or fails, {@code state} has none until {@link #createIfDue} finds it small again.
   */
  static @Nullable Snapshot createIfSmall(
      HydratedState state, WorkflowInstance instance, LogicRunner runner) {
    if (!instance.hasDefinition()
        || Math.max(state.getSnapshotBytes(), instance.getMeasuredStateBytes())
            > HeadSnapshots.MAX_STATE_BYTES) {
      return null;
    }
    try {
      Snapshot snapshot =
          runner.runLogic(
              new CallKey(CallKind.SNAPSHOT, state.getRelease()), instance::createSnapshot);
      if (snapshot.getState().size() <= HeadSnapshots.MAX_STATE_BYTES) {
        return snapshot;
      }
    } catch (PinlogException e) {
      // The next snapshot that is due reports it.
    }
    state.setSnapshotBytes(HeadSnapshots.MAX_STATE_BYTES + 1);
    return null;
  }

  /** Stores a snapshot of the current instance of {@code state}. It does not block. */
  void writeSnapshot(HydratedState state, Snapshot snapshot) {
    var _ = startWrite(state, snapshot);
  }

  /** Like {@link #writeSnapshot}. The result completes normally when the write has ended. */
  CompletableFuture<?> startWrite(HydratedState state, Snapshot snapshot) {
    String streamId = snapshot.getStreamId();
    int byteCount = snapshot.getSerializedSize();
    state.recordSnapshot(snapshot.getState().size());
    inFlightBytes.addAndGet(byteCount);
    return store
        .putSnapshots(List.of(snapshot))
        .handle(
            (result, error) -> {
              inFlightBytes.addAndGet(-byteCount);
              if (error != null && !PinlogException.from(error).isRetryable()) {
                LOG.warn("Stream {}: cannot store a snapshot: {}", streamId, error.getMessage());
              }
              return error == null;
            });
  }
}
