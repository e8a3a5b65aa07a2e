package io.pinlog.core.step;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.WorkflowRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private static final int COST_BYTES = createCall("a/0000", 0).costBytes;

  private final AdmissionQueue queue = new AdmissionQueue(256L * COST_BYTES, 32L * COST_BYTES);
  private final List<WorkerCall> refusedCalls = new ArrayList<>();

  @Test
  void servesOldestStreamFirstAndKeepsOrderWithinAStream() {
    WorkerCall first = addCall("a/0001", 30);
    WorkerCall second = addCall("a/0001", 10);
    WorkerCall other = addCall("a/0002", 20);
    assertThat(pollCalls(0)).containsExactly(other, first, second);
  }

  @Test
  void retryDoesNotWaitForTheBacklogBehindANewerCallOfItsStream() {
    WorkerCall backlog = addCall("a/0002", 500_000_000);
    WorkerCall newer = addCall("a/0001", 1_000_000_000);
    WorkerCall retry = addCall("a/0001", 0);
    assertThat(pollCalls(0)).containsExactly(newer, retry, backlog);
  }

  @Test
  void floodOfOneStreamDisplacesOnlyItsOwnNewestCalls() {
    List<WorkerCall> flood =
        IntStream.range(0, 300).mapToObj(index -> addCall("a/0001", index)).toList();
    assertThat(pollCalls(0)).isEqualTo(flood.subList(0, 16));
    WorkerCall other = addCall("a/0002", 300);

    assertThat(pollCalls(0)).containsExactly(other);
    assertThat(refusedCalls).containsExactlyInAnyOrderElementsOf(flood.subList(255, 300));
  }

  @Test
  void blockedApplicationLeavesRoomForAnother() {
    long nowNanos = 0;
    for (int index = 0; index < 2_000; index++) {
      addCall("a/%04d".formatted(index), nowNanos);
      nowNanos += AdmissionQueue.WINDOW_TIMEOUT_NANOS / 50;
      pollCalls(nowNanos);
    }
    WorkerCall other = addCall("b/0001", nowNanos);

    assertThat(pollCalls(nowNanos)).containsExactly(other);
    assertThat(refusedCalls).isNotEmpty().doesNotContain(other);
  }

  @Test
  void blockedStreamsLeaveTheWindow() {
    IntStream.range(0, 32).forEach(index -> addCall("a/%04d".formatted(index), 0));
    assertThat(pollCalls(0)).hasSize(32);
    WorkerCall waiting = addCall("a/9999", 0);

    assertThat(pollCalls(1)).isEmpty();
    assertThat(queue.getDelayNanos(7)).isEqualTo(7);
    assertThat(pollCalls(AdmissionQueue.WINDOW_TIMEOUT_NANOS)).containsExactly(waiting);
  }

  @Test
  void delayIsThatOfTheSlowestApplicationAlthoughItsCallsHaveLeftTheWindow() {
    IntStream.range(0, 8).forEach(index -> addCall("a/%04d".formatted(index), 0));
    List<WorkerCall> slowCalls = pollCalls(0);
    long nowNanos = 4 * AdmissionQueue.WINDOW_TIMEOUT_NANOS;
    answerCalls(slowCalls.subList(0, 6), nowNanos);
    for (int index = 0; index < 200; index++) {
      addCall("b/%04d".formatted(index), nowNanos);
      answerCalls(pollCalls(nowNanos), nowNanos);
    }
    assertThat(queue.getDelayNanos(nowNanos)).isEqualTo(nowNanos);

    answerCalls(slowCalls.subList(6, 8), nowNanos);
    assertThat(queue.getDelayNanos(nowNanos)).isZero();
  }

  @Test
  void blockedStreamsAndTheBacklogsOfAFewHotOnesAreNoDelay() {
    IntStream.range(0, 8).forEach(index -> addCall("a/%04d".formatted(index), 0));
    assertThat(pollCalls(0)).hasSize(8);
    long nowNanos = AdmissionQueue.WINDOW_TIMEOUT_NANOS;
    IntStream.range(0, 30).forEach(index -> addCall("a/900" + index % 3, 0));
    List<WorkerCall> hotCalls = pollCalls(nowNanos);
    assertThat(hotCalls).hasSize(30);

    nowNanos *= 4;
    answerCalls(hotCalls, nowNanos);

    assertThat(queue.getDelayNanos(nowNanos)).isZero();
  }

  @Test
  void manyUnansweredStreamsAreADelayUntilALaterCallHasAnAnswer() {
    IntStream.range(0, 20).forEach(index -> addCall("a/%04d".formatted(index), 0));
    pollCalls(0);
    long nowNanos = 4 * AdmissionQueue.WINDOW_TIMEOUT_NANOS;
    assertThat(queue.getDelayNanos(nowNanos)).isEqualTo(nowNanos);

    addCall("b/0001", nowNanos);
    answerCalls(pollCalls(nowNanos), nowNanos);

    assertThat(queue.getDelayNanos(nowNanos)).isZero();
  }

  @Test
  void everyCallIsRefusedOrServedExactlyOnce() {
    SplittableRandom random = new SplittableRandom(1);
    List<WorkerCall> dispatched = new ArrayList<>();
    List<WorkerCall> ended = new ArrayList<>();
    for (int index = 0; index < 50_000; index++) {
      long nowNanos = index * 1_000_000L;
      addCall(
          "%c/%04d".formatted('a' + random.nextInt(3), random.nextInt(1 << random.nextInt(10))),
          nowNanos);
      dispatched.addAll(pollCalls(nowNanos));
      while (!dispatched.isEmpty() && random.nextInt(100) < (index / 2_000 % 2 == 0 ? 20 : 80)) {
        ended.add(dispatched.remove(random.nextInt(dispatched.size())));
        queue.finishCall(ended.getLast());
      }
      if (index % 500 == 0) {
        ended.addAll(queue.removeWaitingCalls(_ -> random.nextBoolean()));
      }
      assertThat(queue.getAdmittedBytes()).isLessThanOrEqualTo(256L * COST_BYTES);
    }
    for (dispatched.addAll(pollCalls(0)); !dispatched.isEmpty(); dispatched = pollCalls(0)) {
      dispatched.forEach(queue::finishCall);
      ended.addAll(dispatched);
    }
    ended.addAll(refusedCalls);

    assertThat(refusedCalls).isNotEmpty();
    assertThat(Set.copyOf(ended)).hasSize(50_000).hasSameSizeAs(ended);
    assertThat(queue.getAdmittedBytes()).isZero();
  }

  @Test
  void callIsTooLateOnlyBehindABacklogThatOutlastsItsTimeout() {
    for (int index = 0; index < 1_000; index++) {
      WorkerCall answered = addCall("a/0001", 0);
      pollCalls(0);
      queue.recordAnswer(answered, 400_000_000);
      queue.finishCall(answered);
    }
    WorkerCall call = addCall("a/0003", 0);
    pollCalls(0);
    assertThat(queue.isTooLate(call, call.deadlineNanos - 1)).isFalse();

    IntStream.range(0, 8).forEach(index -> addCall("a/100" + index, 0));
    pollCalls(0);

    assertThat(queue.isTooLate(call, call.deadlineNanos - 700_000_000)).isTrue();
    assertThat(queue.isTooLate(call, call.deadlineNanos - 900_000_000)).isFalse();
  }

  private void answerCalls(List<WorkerCall> calls, long nowNanos) {
    for (WorkerCall call : calls) {
      queue.recordAnswer(call, nowNanos);
      queue.recordSuccess(call, nowNanos);
      queue.finishCall(call);
    }
  }

  private WorkerCall addCall(String streamId, long arrivalNanos) {
    WorkerCall call = createCall(streamId, arrivalNanos);
    queue.addCall(call, StreamIds.getType(streamId), refusedCalls::add);
    return call;
  }

  private List<WorkerCall> pollCalls(long nowNanos) {
    return Stream.generate(() -> queue.pollCall(nowNanos)).takeWhile(Objects::nonNull).toList();
  }

  private static WorkerCall createCall(String streamId, long arrivalNanos) {
    var workflow =
        WorkflowRequest.newBuilder().setGet(GetWorkflowRequest.newBuilder().setStreamId(streamId));
    return new WorkerCall(
        Request.newBuilder().setWorkflow(workflow).build(), arrivalNanos, _ -> {});
  }
}
