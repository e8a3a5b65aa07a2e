package io.pinlog.worker.logic;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.WorkflowInstance;
import java.util.List;

/**
 * A committed prefix of a history as one release computed it, and the cost of computing it again.
 * Not thread-safe. Costs are in bytes of payloads, plus a constant for each record and decision.
 */
public final class HydratedState {
  /**
   * A cheaper tail is replayed instead of being replaced by a snapshot. A failover replays the
   * tails of all active streams at once (journal/failover.md).
   */
  public static final long MIN_SNAPSHOT_COST = 6 << 10;

  /** No snapshot is deferred beyond a tail of this cost. */
  public static final long MAX_DEFERRED_COST = 64 << 10;

  /** After a burst of this many snapshots, a stream's steps write one per interval. */
  public static final int SNAPSHOT_BURST_COUNT = 8;

  public static final long SNAPSHOT_INTERVAL_MS = 1_000;
  public static final int RECORD_COST = 320;
  private static final int DECISION_COST = 32;

  private final ByteString release;
  private WorkflowInstance instance;
  private long snapshotNextPosition;
  private long snapshotBytes;
  private long replayCost;
  private long stateBytes;
  private long executionMicros;

  /** The record time at which the stream may write a whole burst of snapshots again. */
  private long burstRefillTimeMs;

  /** Starts from a snapshot of {@code snapshotBytes}, or from an empty history. */
  public HydratedState(ByteString release, WorkflowInstance instance, long snapshotBytes) {
    this.release = release;
    this.instance = instance;
    stateBytes = snapshotBytes;
    recordSnapshot(snapshotBytes);
  }

  public HydratedState copyState() {
    HydratedState copy = new HydratedState(release, instance, snapshotBytes);
    copy.snapshotNextPosition = snapshotNextPosition;
    copy.replayCost = replayCost;
    copy.stateBytes = stateBytes;
    copy.executionMicros = executionMicros;
    return copy;
  }

  public ByteString getRelease() {
    return release;
  }

  public WorkflowInstance getInstance() {
    return instance;
  }

  /**
   * Moves to {@code next}, the result of applying committed records that cost {@code addedCost}.
   */
  public void advanceTo(WorkflowInstance next, long addedCost) {
    instance = next;
    replayCost += addedCost;
    if (next.getMeasuredStateBytes() > 0) {
      stateBytes = next.getMeasuredStateBytes();
    }
  }

  /** Adds the duration of steps, and returns the total since the state was loaded. */
  public long addExecutionMicros(long micros) {
    executionMicros += micros;
    return executionMicros;
  }

  /** Notes that a snapshot of the current instance has been taken. */
  public void recordSnapshot(long byteCount) {
    snapshotNextPosition = instance.getNextPosition();
    snapshotBytes = byteCount;
    replayCost = 0;
  }

  /**
   * Returns whether steps at {@code timeMs} may write a snapshot that is due, and then counts it. A
   * busy stream would replace most of its snapshots within milliseconds (journal/mix-speed.md).
   */
  public boolean tryAcquireSnapshot(long timeMs, long addedCost) {
    long burstMs = SNAPSHOT_BURST_COUNT * SNAPSHOT_INTERVAL_MS;
    // The upper bound also applies after the clock has gone back.
    long nextTimeMs = Math.max(burstRefillTimeMs, timeMs) + SNAPSHOT_INTERVAL_MS;
    if (nextTimeMs > timeMs + burstMs && replayCost + addedCost < MAX_DEFERRED_COST) {
      burstRefillTimeMs = Math.min(burstRefillTimeMs, timeMs + burstMs);
      return false;
    }
    burstRefillTimeMs = Math.min(nextTimeMs, timeMs + burstMs);
    return true;
  }

  /** Sets the expected size of the next snapshot. */
  public void setSnapshotBytes(long byteCount) {
    snapshotBytes = byteCount;
  }

  public long getSnapshotBytes() {
    return snapshotBytes;
  }

  /** Returns the approximate JSON size of the state when it was last measured or restored. */
  public long getStateBytes() {
    return stateBytes;
  }

  /** Returns the cost of the records after the last snapshot. */
  public long getReplayCost() {
    return replayCost;
  }

  /** Returns the number of records after the last snapshot. */
  public long getTailRecordCount() {
    return instance.getNextPosition() - snapshotNextPosition;
  }

  public static long computeCost(List<StreamRecord> records) {
    long cost = 0;
    for (StreamRecord record : records) {
      cost += (long) record.getPayload().getData().size() + RECORD_COST;
      for (int index = 0; index < record.getDecisionsCount(); index++) {
        cost += (long) record.getDecisions(index).getPayload().getData().size() + DECISION_COST;
      }
    }
    return cost;
  }
}
