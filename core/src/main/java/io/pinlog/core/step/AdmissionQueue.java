package io.pinlog.core.step;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where a node's workflow requests wait for its worker. A request is refused here or not at all.
 *
 * <p>A window limits what the worker has. The application with the least in the window goes next,
 * and within it the stream with the oldest request. A stream's requests keep their order, and use
 * at most half of the window. When the queue is full, the newest request of the largest backlog is
 * refused. Not thread-safe.
 */
final class AdmissionQueue {
  /** An older request is probably blocked, so it stops counting against other streams. */
  static final long WINDOW_TIMEOUT_NANOS = 500_000_000;

  /** Smaller differences in age are ignored, which bounds how often a request is updated. */
  private static final long MIN_INVERSION_NANOS = 100_000_000;

  /** An application with this fraction of the window has enough work to keep the worker busy. */
  private static final int BACKLOG_DIVISOR = 8;

  /** Fewer streams without an answer may be blocked for reasons of their own. */
  private static final int MIN_UNANSWERED_STREAM_COUNT = 16;

  private static final int AVERAGED_CALL_COUNT = 256;

  /** One stream's waiting and dispatched requests. It exists while it has any. */
  static final class Flow {
    private final Share share;
    private final ArrayDeque<WorkerCall> waitingCalls = new ArrayDeque<>(1);
    private long waitingBytes;
    private long dispatchedBytes;
    // While the flow is in its share's heap: the origin of the first waiting call at insertion.
    private boolean scheduled;
    private long priorityNanos;
    private long nextSampleNanos;

    private Flow(Share share, long arrivalNanos) {
      this.share = share;
      nextSampleNanos = arrivalNanos;
    }
  }

  private static final class Share {
    final Queue<Flow> readyFlows =
        new PriorityQueue<>((left, right) -> Long.signum(left.priorityNanos - right.priorityNanos));
    long admittedBytes;
    long dispatchedBytes;
    long windowBytes;

    /** A moving average of the time from a dispatch to its answer. */
    long serviceNanos;

    final AnswerDelays answerDelays = new AnswerDelays();

    // Approximate: each flow is compared only when it grows.
    @Nullable Flow largestFlow;
  }

  private final long capacityBytes;
  private final long maxWindowBytes;
  private final Map<String, Flow> flowsByStreamId = new HashMap<>();
  private final Map<String, Share> sharesByApplication = new LinkedHashMap<>();
  // In order of dispatch. Finished calls are removed when they reach the head.
  private final Queue<WorkerCall> windowCalls = new ArrayDeque<>();
  private long admittedBytes;
  private long windowBytes;
  private long maxStreamBytes;

  /** No call that arrived after this time has had an answer. */
  private long unansweredSinceNanos;

  AdmissionQueue(long capacityBytes, long maxWindowBytes) {
    this.capacityBytes = capacityBytes;
    this.maxWindowBytes = maxWindowBytes;
  }

  long getAdmittedBytes() {
    return admittedBytes;
  }

  /**
   * Returns the largest backlog that a request has joined in its stream since the previous call.
   */
  long sampleMaxStreamBytes() {
    long sampleBytes = maxStreamBytes;
    maxStreamBytes = 0;
    return sampleBytes;
  }

  /** Queues {@code call}. Passes it, or the calls that it displaces, to {@code refusalHandler}. */
  void addCall(WorkerCall call, String application, Consumer<WorkerCall> refusalHandler) {
    Flow flow = flowsByStreamId.get(call.streamId);
    if (flow == null) {
      if (flowsByStreamId.size() < MIN_UNANSWERED_STREAM_COUNT) {
        unansweredSinceNanos = call.arrivalNanos;
      }
      flow =
          new Flow(
              sharesByApplication.computeIfAbsent(application, _ -> new Share()),
              call.arrivalNanos);
      flowsByStreamId.put(call.streamId, flow);
    }
    Share share = flow.share;
    call.flow = flow;
    inheritPriority(flow, call.originNanos);
    flow.waitingCalls.add(call);
    flow.waitingBytes += call.costBytes;
    maxStreamBytes = Math.max(maxStreamBytes, flow.waitingBytes + flow.dispatchedBytes);
    share.admittedBytes += call.costBytes;
    admittedBytes += call.costBytes;
    if (share.largestFlow == null || flow.waitingBytes >= share.largestFlow.waitingBytes) {
      share.largestFlow = flow;
    }
    // A call larger than the whole queue is admitted if nothing else is.
    while (admittedBytes - call.costBytes >= capacityBytes && call.flow != null) {
      Flow victim = selectVictim(flow);
      WorkerCall refused = victim.waitingCalls.removeLast();
      victim.waitingBytes -= refused.costBytes;
      releaseCall(refused);
      refusalHandler.accept(refused);
    }
    scheduleFlow(flow);
  }

  /** Returns the next call for the worker, or null if none may be sent. */
  @Nullable WorkerCall pollCall(long nowNanos) {
    expireWindow(nowNanos);
    for (Share share = selectShare(); share != null; share = selectShare()) {
      Flow flow = share.readyFlows.remove();
      flow.scheduled = false;
      WorkerCall call = flow.waitingCalls.poll();
      if (call != null) {
        flow.waitingBytes -= call.costBytes;
        flow.dispatchedBytes += call.costBytes;
        share.dispatchedBytes += call.costBytes;
        share.windowBytes += call.costBytes;
        windowBytes += call.costBytes;
        call.inWindow = true;
        call.dispatchNanos = nowNanos;
        windowCalls.add(call);
        scheduleFlow(flow);
        return call;
      }
    }
    return null;
  }

  /**
   * Returns whether the caller of a call that {@link #pollCall} has returned will probably give up
   * before the worker's backlog lets it answer. The oldest calls go first, so under an overload the
   * worker would otherwise execute only such calls.
   */
  boolean isTooLate(WorkerCall call, long nowNanos) {
    Share share = requireNonNull(call.flow).share;
    boolean hasBacklog = share.dispatchedBytes > maxWindowBytes / BACKLOG_DIVISOR;
    return call.deadlineNanos - nowNanos <= (hasBacklog ? 2 * share.serviceNanos : 0);
  }

  /** Reports that the worker has answered {@code call}, before {@link #finishCall}. */
  void recordAnswer(WorkerCall call, long nowNanos) {
    Share share = requireNonNull(call.flow).share;
    long serviceNanos = Math.min(nowNanos - call.dispatchNanos, 2 * WINDOW_TIMEOUT_NANOS);
    share.serviceNanos += (serviceNanos - share.serviceNanos) / AVERAGED_CALL_COUNT;
    if (call.arrivalNanos - unansweredSinceNanos > 0) {
      unansweredSinceNanos = call.arrivalNanos;
    }
  }

  /** Reports that the answer to {@code call} is no failure, before {@link #finishCall}. */
  void recordSuccess(WorkerCall call, long nowNanos) {
    Flow flow = requireNonNull(call.flow);
    if (nowNanos - flow.nextSampleNanos >= 0) {
      flow.nextSampleNanos = nowNanos + AnswerDelays.STREAM_INTERVAL_NANOS;
      flow.share.answerDelays.addSample(nowNanos - call.originNanos, nowNanos);
    }
  }

  /** Ends a call that {@link #pollCall} has returned. */
  void finishCall(WorkerCall call) {
    Flow flow = requireNonNull(call.flow);
    leaveWindow(call);
    flow.dispatchedBytes -= call.costBytes;
    flow.share.dispatchedBytes -= call.costBytes;
    releaseCall(call);
    scheduleFlow(flow);
  }

  /** Removes and returns the waiting calls that match {@code filter}. */
  List<WorkerCall> removeWaitingCalls(Predicate<WorkerCall> filter) {
    List<WorkerCall> removed = new ArrayList<>();
    for (Flow flow : flowsByStreamId.values()) {
      flow.waitingCalls.removeIf(call -> filter.test(call) && removed.add(call));
    }
    for (WorkerCall call : removed) {
      requireNonNull(call.flow).waitingBytes -= call.costBytes;
      releaseCall(call);
    }
    sharesByApplication.values().removeIf(share -> share.admittedBytes == 0);
    return removed;
  }

  /**
   * Returns the delay of the slowest application's callers: the longest of its {@link
   * AnswerDelays}, the time that its next request has waited for the window and in its client, and
   * the age of the oldest request in the window. One stream's own backlog does not count.
   */
  long getDelayNanos(long nowNanos) {
    expireWindow(nowNanos);
    long delayNanos = windowCalls.isEmpty() ? 0 : nowNanos - windowCalls.element().dispatchNanos;
    if (flowsByStreamId.size() >= MIN_UNANSWERED_STREAM_COUNT) {
      // The answers' delays would show a worker that answers nothing only afterwards.
      delayNanos = Math.max(delayNanos, nowNanos - unansweredSinceNanos);
    }
    for (Share share : sharesByApplication.values()) {
      if (share.admittedBytes > 0) {
        delayNanos = Math.max(delayNanos, share.answerDelays.computeMedianNanos(nowNanos));
      }
      Flow flow = share.readyFlows.peek();
      if (flow != null && !flow.waitingCalls.isEmpty()) {
        delayNanos = Math.max(delayNanos, nowNanos - flow.waitingCalls.getFirst().originNanos);
      }
    }
    return delayNanos;
  }

  /**
   * A full window still admits an application that has less than a 16th of it. Dispatched calls
   * cannot be displaced, so a blocked application gets only half of the queue for them.
   */
  private @Nullable Share selectShare() {
    Share selected = null;
    for (Share share : sharesByApplication.values()) {
      if (!share.readyFlows.isEmpty()
          && share.dispatchedBytes < capacityBytes / 2
          && (selected == null || share.windowBytes < selected.windowBytes)) {
        selected = share;
      }
    }
    return selected != null
            && (windowBytes < maxWindowBytes || selected.windowBytes < maxWindowBytes / 16)
        ? selected
        : null;
  }

  private Flow selectVictim(Flow newest) {
    Share largest = newest.share;
    for (Share share : sharesByApplication.values()) {
      largest = share.admittedBytes > largest.admittedBytes ? share : largest;
    }
    Flow victim = requireNonNull(largest.largestFlow);
    if (victim.waitingCalls.isEmpty()) {
      // Its backlog is spread over many streams, so any of them will do.
      while (!largest.readyFlows.isEmpty() && largest.readyFlows.element().waitingCalls.isEmpty()) {
        largest.readyFlows.remove().scheduled = false;
      }
      return largest.readyFlows.isEmpty() ? newest : largest.readyFlows.element();
    }
    return victim;
  }

  /**
   * After a failover, a retry arrives behind newer requests of its stream. Those take its priority,
   * or it would wait for the whole backlog a second time.
   */
  private static void inheritPriority(Flow flow, long originNanos) {
    WorkerCall last = flow.waitingCalls.peekLast();
    if (last == null || last.originNanos - originNanos < MIN_INVERSION_NANOS) {
      return;
    }
    for (WorkerCall call : flow.waitingCalls.reversed()) {
      if (call.originNanos - originNanos < MIN_INVERSION_NANOS) {
        return;
      }
      call.originNanos = originNanos;
    }
    if (flow.scheduled) {
      flow.share.readyFlows.remove(flow);
      flow.scheduled = false;
    }
  }

  private void scheduleFlow(Flow flow) {
    if (!flow.scheduled
        && !flow.waitingCalls.isEmpty()
        && flow.dispatchedBytes < maxWindowBytes / 2) {
      flow.scheduled = true;
      flow.priorityNanos = flow.waitingCalls.getFirst().originNanos;
      flow.share.readyFlows.add(flow);
    }
  }

  private void expireWindow(long nowNanos) {
    for (WorkerCall oldest = windowCalls.peek();
        oldest != null
            && (!oldest.inWindow || nowNanos - oldest.dispatchNanos >= WINDOW_TIMEOUT_NANOS);
        oldest = windowCalls.peek()) {
      leaveWindow(windowCalls.remove());
    }
  }

  private void leaveWindow(WorkerCall call) {
    if (call.inWindow) {
      call.inWindow = false;
      requireNonNull(call.flow).share.windowBytes -= call.costBytes;
      windowBytes -= call.costBytes;
    }
  }

  private void releaseCall(WorkerCall call) {
    Flow flow = requireNonNull(call.flow);
    call.flow = null;
    flow.share.admittedBytes -= call.costBytes;
    admittedBytes -= call.costBytes;
    if (flow.waitingBytes == 0 && flow.dispatchedBytes == 0) {
      flowsByStreamId.remove(call.streamId);
    }
  }
}
