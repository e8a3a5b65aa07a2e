package io.pinlog.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.WorkflowRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RecoveryQueueTest {
  private static final int PERMIT_COUNT = 8;

  private final List<WorkerCall> sentCalls = new ArrayList<>();
  private final RecoveryQueue queue = new RecoveryQueue(PERMIT_COUNT, sentCalls::add);

  @BeforeEach
  void startRecovery() {
    queue.startRecovery(0);
  }

  @Test
  void callWithTheEarliestFirstAttemptGetsTheNextPermit() {
    WorkerCall running = exhaustPermits().getFirst();
    WorkerCall first = addCall(1, 0);
    WorkerCall negativeAge = addCall(2, -500);
    WorkerCall retry = addCall(3, 300);
    WorkerCall oldestRetry = addCall(4, WorkerCall.MAX_AGE_MS);
    WorkerCall excessiveAge = addCall(5, Integer.MAX_VALUE);

    for (WorkerCall expected : List.of(oldestRetry, excessiveAge, retry, first, negativeAge)) {
      queue.finishCalls(List.of(running), 0);
      assertThat(sentCalls).containsExactly(expected);
      running = sentCalls.removeFirst();
    }
  }

  @Test
  void waitingCallKeepsItsRequest() {
    exhaustPermits();
    assertThat(addCall(7, 300).takeRequest()).isEqualTo(createRequest(7, 300));
  }

  @Test
  void blockedSlotDoesNotDelayOthers() {
    IntStream.range(0, 100).forEach(_ -> addCall(1, 0));
    WorkerCall other = addCall(2, 0);
    assertThat(sentCalls).hasSize(101).endsWith(other);
  }

  @Test
  void backlogOfOneSlotStaysWithinThePermits() {
    IntStream.range(0, 100).forEach(_ -> addCall(1, 1_000));
    assertThat(sentCalls).hasSize(PERMIT_COUNT);
  }

  @Test
  void blockedCallsLoseTheirPermitsOnce() {
    List<WorkerCall> blocked = exhaustPermits();
    List<WorkerCall> waiting = addCalls(2 * PERMIT_COUNT);
    queue.checkTimeouts(RecoveryQueue.PERMIT_TIMEOUT_NANOS - 1);
    assertThat(sentCalls).isEmpty();

    queue.checkTimeouts(RecoveryQueue.PERMIT_TIMEOUT_NANOS);
    queue.finishCalls(blocked, RecoveryQueue.PERMIT_TIMEOUT_NANOS);
    assertThat(sentCalls).isEqualTo(waiting.subList(0, PERMIT_COUNT));
  }

  @Test
  void endOfRecoverySendsEveryCallThatWasNotRemoved() {
    exhaustPermits();
    WorkerCall revoked = addCall(999, 0);
    List<WorkerCall> waiting = addCalls(100);
    assertThat(queue.removeCalls(revoked::equals)).containsExactly(revoked);

    queue.checkTimeouts(RecoveryQueue.RECOVERY_NANOS);
    assertThat(sentCalls).isEqualTo(waiting);
    addCalls(100);
    assertThat(sentCalls).hasSize(200);
  }

  @Test
  void otherOperationsNeedNoPermit() {
    exhaustPermits();
    WorkerCall call = new WorkerCall(Request.getDefaultInstance(), _ -> {}, 0);
    queue.addCall(call);
    assertThat(sentCalls).containsExactly(call);
  }

  private List<WorkerCall> exhaustPermits() {
    List<WorkerCall> calls = addCalls(PERMIT_COUNT);
    assertThat(sentCalls).isEqualTo(calls);
    sentCalls.clear();
    return calls;
  }

  private List<WorkerCall> addCalls(int slotCount) {
    return IntStream.range(0, slotCount).mapToObj(slot -> addCall(slot, 0)).toList();
  }

  private static Request createRequest(int slot, int ageMs) {
    return Request.newBuilder()
        .setSlot(slot)
        .setAgeMs(ageMs)
        .setWorkflow(WorkflowRequest.getDefaultInstance())
        .build();
  }

  private WorkerCall addCall(int slot, int ageMs) {
    WorkerCall call = new WorkerCall(createRequest(slot, ageMs), _ -> {}, 0);
    queue.addCall(call);
    return call;
  }
}
