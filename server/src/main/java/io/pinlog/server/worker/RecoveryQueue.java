package io.pinlog.server.worker;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Keeps the backlog of a failover out of the worker (journal/failover.md). For a limited time after
 * the node has gained a partition, each workflow call needs a permit, and the call whose client has
 * waited longest gets the next one. At other times calls pass without a lock.
 *
 * <p>Thread-safe. The dispatcher's memory budget bounds the queue.
 */
final class RecoveryQueue {
  /** The queue is not fair between streams, so it must not outlast the backlog by much. */
  static final long RECOVERY_NANOS = Duration.ofSeconds(30).toNanos();

  /** A call that runs longer is probably blocked, and loses its permit. */
  static final long PERMIT_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * Beyond this share of the permits, a slot's calls need none, so they cannot block the others.
   */
  private static final int SLOT_SHARE_DIVISOR = 4;

  /** An older call always needs a permit, or a hot stream would fall behind in the worker. */
  private static final long BACKLOG_AGE_NANOS = Duration.ofMillis(200).toNanos();

  private record Waiter(long originNanos, long sequence, WorkerCall call)
      implements Comparable<Waiter> {
    @Override
    public int compareTo(Waiter other) {
      return originNanos == other.originNanos
          ? Long.compare(sequence, other.sequence)
          : Long.signum(originNanos - other.originNanos);
    }
  }

  private final int permitCount;
  private final Consumer<WorkerCall> sink;
  private final Queue<Waiter> waiters = new PriorityQueue<>();
  private final SequencedMap<WorkerCall, Long> permitStartNanos = new LinkedHashMap<>();
  private final Multiset<Integer> permitSlots = HashMultiset.create();
  private long nextSequence;
  private long recoveryEndNanos;
  private volatile boolean recovering;

  /** {@code sink} runs under this object's lock, and must not block. */
  RecoveryQueue(int permitCount, Consumer<WorkerCall> sink) {
    this.permitCount = permitCount;
    this.sink = sink;
  }

  synchronized void startRecovery(long nowNanos) {
    recoveryEndNanos = nowNanos + RECOVERY_NANOS;
    recovering = true;
  }

  void addCall(WorkerCall call) {
    if (recovering && call.isWorkflow) {
      synchronized (this) {
        if (permitStartNanos.size() >= permitCount) {
          call.moveOffHeap();
        }
        waiters.add(new Waiter(call.originNanos, nextSequence++, call));
        admitWaiters(call.arrivalNanos);
      }
    } else {
      sink.accept(call);
    }
  }

  /** Releases the permits of calls that have been answered. */
  void finishCalls(List<WorkerCall> calls, long nowNanos) {
    if (recovering) {
      synchronized (this) {
        calls.forEach(this::releasePermit);
        admitWaiters(nowNanos);
      }
    }
  }

  /** Expires permits and the recovery. Must be called periodically. */
  synchronized void checkTimeouts(long nowNanos) {
    recovering = recovering && nowNanos - recoveryEndNanos < 0;
    while (!permitStartNanos.isEmpty()
        && (!recovering
            || nowNanos - permitStartNanos.firstEntry().getValue() >= PERMIT_TIMEOUT_NANOS)) {
      releasePermit(permitStartNanos.firstEntry().getKey());
    }
    admitWaiters(nowNanos);
  }

  /** Removes and returns the waiting calls that match {@code filter}. */
  synchronized List<WorkerCall> removeCalls(Predicate<WorkerCall> filter) {
    List<WorkerCall> removed = new ArrayList<>();
    waiters.removeIf(waiter -> filter.test(waiter.call()) && removed.add(waiter.call()));
    return removed;
  }

  private void admitWaiters(long nowNanos) {
    while (!waiters.isEmpty() && permitStartNanos.size() < permitCount) {
      WorkerCall call = waiters.remove().call();
      int slot = call.slot;
      if (recovering
          && (nowNanos - call.originNanos >= BACKLOG_AGE_NANOS
              || permitSlots.count(slot) < permitCount / SLOT_SHARE_DIVISOR)) {
        permitStartNanos.put(call, nowNanos);
        permitSlots.add(slot);
      }
      sink.accept(call);
    }
  }

  private void releasePermit(WorkerCall call) {
    if (permitStartNanos.remove(call) != null) {
      permitSlots.remove(call.slot);
    }
  }
}
