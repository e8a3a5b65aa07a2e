package io.pinlog.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.pinlog.api.v1.Failure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Fails the calls that a connection has given up, a few at a time. Their callbacks cost more than
 * sending them would. In one piece, they would delay the event loop until every retry is late too.
 * Confined to that loop.
 */
final class LateCalls {
  static final int SLICE_CALL_COUNT = 128;

  private final ScheduledExecutorService loop;
  private final Failure failure;
  private final Queue<Call> calls = new ArrayDeque<>();
  private boolean scheduled;

  LateCalls(ScheduledExecutorService loop, Failure failure) {
    this.loop = loop;
    this.failure = failure;
  }

  void addCalls(List<Call> lateCalls) {
    calls.addAll(lateCalls);
    if (!scheduled) {
      failSlice();
    }
  }

  void failAllCalls() {
    failCalls(calls.size());
  }

  private void failSlice() {
    failCalls(SLICE_CALL_COUNT);
    scheduled = !calls.isEmpty();
    if (scheduled) {
      // Unlike a queued task, a scheduled one lets the loop read its sockets first.
      var unused = loop.schedule(this::failSlice, 1, MILLISECONDS);
    }
  }

  private void failCalls(int maxCount) {
    for (int count = 0; count < maxCount && !calls.isEmpty(); count++) {
      calls.remove().failWithRefusal(failure);
    }
  }
}
