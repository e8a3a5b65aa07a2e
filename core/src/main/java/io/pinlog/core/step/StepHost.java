package io.pinlog.core.step;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ReplayCounts;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The node around a {@link StepDriver}. No method blocks, and no future fails. */
public interface StepHost {
  long getNanoTime();

  /** Returns the recent use of the node's cores, or 100 if that is unknown. */
  default int getCpuPercent() {
    return 100;
  }

  /** Runs {@code task} later, on the driver's thread. Thread-safe. */
  void runOnDriver(Runnable task);

  /**
   * Makes sure that the next round calls {@link StepDriver#flushBatch}. If {@code urgent}, either
   * that or {@link StepDriver#flushMessages} is called at once.
   */
  void requestFlush(boolean urgent);

  /** See {@link RoundScheduler#finishExecution}. */
  default void finishExecution(boolean isAwaited) {}

  /** Sends a copy of {@code batch} to the worker. */
  void sendBatch(ByteBuffer batch);

  /** Proposes the {@code count} appends of a serialized {@code RequestBatch}, in one log entry. */
  CompletableFuture<List<Response>> executeAppends(int groupId, ByteString appends, int count);

  /** Executes partition commands and queries on the local replica, if that is the leader. */
  List<CompletableFuture<Response>> executeRequests(int groupId, List<Request> requests);

  /** Answers a query from a state that may be outdated if another node has become leader. */
  default CompletableFuture<Response> executeWithoutBarrier(int groupId, Request query) {
    return executeRequests(groupId, List.of(query)).getFirst();
  }

  /**
   * Returns {@code NOT_LEADER}, with the address of the leader of {@code slot} or, if that is
   * negative, of {@code groupId}. A caller that cannot reach the leader needs it to select a relay.
   */
  Response createNotLeaderResponse(int slot, int groupId);

  /** Returns the application that owns a stream type, or an empty string. */
  String findApplication(int groupId, String streamType);

  /** Reports the duration of one stage for one of the requests in a batch. */
  void recordStage(Stage stage, long durationNanos);

  /** Reports that a standby has caught up with what was applied {@code durationNanos} ago. */
  default void recordStandbyRound(int groupId, long durationNanos) {}

  /** Reports that the worker has loaded the releases that its partitions need. */
  default void recordPreparationEnd() {}

  default void recordReplayCounts(ReplayCounts counts) {}

  /** The parts of a step's time in the store. */
  enum Stage {
    /** From the arrival until the dispatch to the worker. */
    QUEUE,
    /** From the dispatch until the worker returns the record. */
    WORKER,
    /** From the proposal until the entry is applied. */
    COMMIT
  }
}
