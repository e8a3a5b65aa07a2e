package io.pinlog.worker.reply;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Replies;
import io.pinlog.api.v1.AwaitRequest;
import io.pinlog.api.v1.AwaitResponse;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.StoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Holds the requests that wait for a reply or a close. Every answer is a linearizable read of the
 * store, and a commit only ends the wait for it. So a failover loses nothing: the client asks the
 * next leader. Thread-safe, and no method blocks.
 */
public final class Waiters {
  private static final int MAX_WAITER_COUNT = 100_000;

  /** Bounds the delay after a missed commit, such as one whose outcome was unknown. */
  private static final int MAX_WAIT_MS = 5_000;

  /** Stands for the position of a request that waits for the close. */
  private static final long CLOSE_KEY = -1;

  private final StoreClient store;
  private final Semaphore permits = new Semaphore(MAX_WAITER_COUNT);

  /** By stream and signal position. Each value is accessed only in the map's atomic methods. */
  private final Map<String, SetMultimap<Long, CompletableFuture<Boolean>>> wakeups =
      new ConcurrentHashMap<>();

  public Waiters(StoreClient store) {
    this.store = store;
  }

  /** Answers once the request is decided, or else after at most {@link #MAX_WAIT_MS}. */
  public CompletableFuture<AwaitResponse> awaitDecision(AwaitRequest request) {
    if (request.getWaitMs() <= 0) {
      return store.findReply(request);
    }
    if (!permits.tryAcquire()) {
      throw new PinlogException(
          ErrorCode.OVERLOADED,
          "The worker has its limit of %d waits for replies and results"
              .formatted(MAX_WAITER_COUNT));
    }
    long key = request.hasSignalPosition() ? request.getSignalPosition() : CLOSE_KEY;
    CompletableFuture<Boolean> wakeup = new CompletableFuture<>();
    // The registration precedes the read, so that no commit falls between them.
    wakeups.compute(
        request.getStreamId(),
        (_, known) -> {
          SetMultimap<Long, CompletableFuture<Boolean>> waits =
              known == null ? HashMultimap.create(1, 1) : known;
          waits.put(key, wakeup);
          return waits;
        });
    return CompletableFuture.completedFuture(request)
        .thenCompose(store::findReply)
        .thenCompose(
            response ->
                Replies.isDecided(request, response)
                    ? CompletableFuture.completedFuture(response)
                    : wakeup
                        .completeOnTimeout(
                            false, Math.min(request.getWaitMs(), MAX_WAIT_MS), MILLISECONDS)
                        .thenCompose(
                            isWoken ->
                                isWoken
                                    ? store.findReply(request)
                                    : CompletableFuture.completedFuture(response)))
        .whenComplete((_, _) -> removeWakeup(request.getStreamId(), key, wakeup));
  }

  private void removeWakeup(String streamId, long key, CompletableFuture<Boolean> wakeup) {
    permits.release();
    wakeups.computeIfPresent(
        streamId,
        (_, waits) -> {
          waits.remove(key, wakeup);
          return waits.isEmpty() ? null : waits;
        });
  }

  /** Ends the waits that the committed {@code records} may have decided. */
  public void wakeWaiters(String streamId, List<StreamRecord> records) {
    if (wakeups.isEmpty() || !wakeups.containsKey(streamId)) {
      return;
    }
    List<CompletableFuture<Boolean>> woken = new ArrayList<>();
    wakeups.computeIfPresent(
        streamId,
        (_, waits) -> {
          records.forEach(record -> collectWakeups(record, waits, woken));
          return waits;
        });
    woken.forEach(wakeup -> wakeup.complete(true));
  }

  private static void collectWakeups(
      StreamRecord record,
      SetMultimap<Long, CompletableFuture<Boolean>> waits,
      List<CompletableFuture<Boolean>> woken) {
    if (Replies.abandonsReplies(record)) {
      woken.addAll(waits.values());
      return;
    }
    for (Decision decision : record.getDecisionsList()) {
      Long signalPosition =
          decision.getKind() == DecisionKind.SEND_REPLY ? Longs.tryParse(decision.getName()) : null;
      if (signalPosition != null) {
        woken.addAll(waits.get(signalPosition));
      }
    }
  }
}
