package io.pinlog.server.scrub;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReplicaScrubRequest;
import io.pinlog.api.v1.ReplicaScrubResult;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.Futures;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.server.scrub.ScrubHost.ScrubbedReplica;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Verifies and hashes one replica at a marker entry, on a view that later entries do not change.
 */
final class ReplicaScrub {
  /** The replica is being repaired or catching up, so a later marker may succeed. */
  static final ErrorCode BUSY_CODE = ErrorCode.OVERLOADED;

  private static final int MARKER_TIMEOUT_SECONDS = 60;

  private final long markerId;
  private final SlotRange slots;
  private final ScrubbedReplica target;
  private final ScrubThrottle throttle;
  private final CompletableFuture<HistoryView> view;
  private final CompletableFuture<ReplicaScrubResult> result;

  ReplicaScrub(
      ReplicaScrubRequest request,
      ScrubbedReplica target,
      ScrubThrottle throttle,
      Executor executor) {
    if (target.replica().getStatus().recovering()) {
      throw new PinlogException(BUSY_CODE, "It is recovering");
    }
    markerId = request.getMarkerId();
    slots = request.hasSlots() ? request.getSlots() : Slots.ALL;
    this.target = target;
    this.throttle = throttle;
    view =
        target
            .stateMachine()
            .openViewAtMarker(markerId)
            .orTimeout(MARKER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    result = CompletableFuture.supplyAsync(this::scrubView, executor);
  }

  long getMarkerId() {
    return markerId;
  }

  SlotRange getSlots() {
    return slots;
  }

  /** Throws {@link PinlogException} if the scrub has failed. */
  ReplicaScrubResult getResult() {
    return result.isDone() ? Futures.await(result) : ReplicaScrubResult.getDefaultInstance();
  }

  void cancelScrub() {
    throttle.cancelScrub();
    view.cancel(false);
  }

  /** Makes the replica stop answering and import a peer's state. Blocks. */
  void startRebuild(String problem) {
    // Checksums keep a corrupt state from being read after a restart, but not a divergent one.
    if (getResult().hasHash()) {
      target.stateMachine().rejectState();
    }
    target.replica().reportCorruption(new CorruptDataException(problem));
  }

  private ReplicaScrubResult scrubView() {
    ReplicaScrubResult.Builder outcome = ReplicaScrubResult.newBuilder().setDone(true);
    try (HistoryView state = awaitView()) {
      outcome.setLogIndex(state.getAppliedIndex());
      outcome.setHash(state.scrubSlots(slots, throttle::acquireBytes));
    } catch (CorruptDataException e) {
      outcome.setCorruption(String.valueOf(e.getMessage()));
    }
    return outcome.setScrubbedBytes(throttle.getScrubbedBytes()).build();
  }

  private HistoryView awaitView() {
    try {
      return view.join();
    } catch (CompletionException e) {
      throw new PinlogException(
          BUSY_CODE,
          "Its state was replaced, or it did not apply the scrub's log entry within "
              + MARKER_TIMEOUT_SECONDS
              + " s",
          e);
    }
  }
}
