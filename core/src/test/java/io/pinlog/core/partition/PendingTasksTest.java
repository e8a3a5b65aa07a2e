package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListDueTasksRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PendingTasksTest extends PartitionFixture {
  private long epoch;

  @BeforeEach
  void startWorkflow() {
    epoch = deployApplication();
    applySuccessfully(
        createAppend(
            CLAIM,
            epoch,
            0,
            createStep(
                "start",
                createDecision(DecisionKind.START_TIMER, "late", 300),
                createDecision(DecisionKind.START_TIMER, "early", -5),
                createDecision(DecisionKind.SCHEDULE_EFFECT, "pay", 100))));
  }

  @Test
  void listsTasksByDueTime() {
    assertThat(listDueTaskIds(99)).containsExactly("timer:early");
    assertThat(listDueTaskIds(100)).containsExactly("timer:early", "effect:0:2");
    assertThat(listDueTaskIds(Long.MAX_VALUE))
        .containsExactly("timer:early", "effect:0:2", "timer:late");
    assertThat(
            getResult(
                    executeQuery(
                        StoreQuery.newBuilder()
                            .setListDueTasks(
                                ListDueTasksRequest.newBuilder()
                                    .setMinDueTimeMs(100)
                                    .setMaxDueTimeMs(299))))
                .getListDueTasks()
                .getTasksList())
        .map(Task::getTaskId)
        .containsExactly("effect:0:2");
  }

  @Test
  void restartsAndCancelsTimers() {
    applySuccessfully(
        createAppend(
            CLAIM,
            epoch,
            1,
            createStep(
                "a",
                createDecision(DecisionKind.START_TIMER, "early", 200),
                createDecision(DecisionKind.CANCEL_TIMER, "late", 0))));
    assertThat(listDueTaskIds(1000)).containsExactly("effect:0:2", "timer:early");
    assertRefused(
        ErrorCode.CONFLICT,
        createAppend(
            CLAIM,
            epoch,
            2,
            createStep("b").setKind(RecordKind.TIMER_FIRED).setTaskId("timer:late")));
    applySuccessfully(
        createAppend(
            CLAIM,
            epoch,
            2,
            createStep("b").setKind(RecordKind.TIMER_FIRED).setTaskId("timer:early")));
    assertThat(listDueTaskIds(1000)).containsExactly("effect:0:2");
  }

  @Test
  void acceptsOnlyTaskOutcomesAfterCompletion() {
    applySuccessfully(
        createAppend(
            CLAIM,
            epoch,
            1,
            createStep(
                "a",
                createDecision(DecisionKind.START_TIMER, "new", 1),
                createDecision(DecisionKind.COMPLETE_WORKFLOW, "", 0))));
    assertThat(listDueTaskIds(1000)).containsExactly("effect:0:2");
    assertRefused(ErrorCode.CONFLICT, createAppend(CLAIM, epoch, 2, createStep("b")));
    applySuccessfully(
        createAppend(
            CLAIM,
            epoch,
            2,
            createStep("b").setKind(RecordKind.EFFECT_FINISHED).setTaskId("effect:0:2")));
    assertRefused(
        ErrorCode.CONFLICT,
        createAppend(
            CLAIM,
            epoch,
            3,
            createStep("c").setKind(RecordKind.EFFECT_FINISHED).setTaskId("effect:0:2")));
    assertThat(listDueTaskIds(1000)).isEmpty();
    assertThat(getPartitionState().getVersionCounts(0).getClosedCount()).isEqualTo(1);
  }

  @Test
  void parkingSuspendsAppendsAndTasks() {
    assertRefused(ErrorCode.STALE_EPOCH, createParking(CLAIM, epoch - 1, 1, true));
    assertRefused(ErrorCode.WRONG_POSITION, createParking(CLAIM, epoch, 0, true));
    assertRefused(ErrorCode.NOT_FOUND, createParking("claim/2", epoch, 0, true));
    applySuccessfully(createParking(CLAIM, epoch, 1, true));
    applySuccessfully(createParking(CLAIM, epoch, 1, true));
    assertThat(
            assertRefused(ErrorCode.STREAM_PARKED, createAppend(CLAIM, epoch, 1, createStep("a"))))
        .contains("unknown version 7");
    assertThat(listDueTaskIds(1000)).isEmpty();
    assertThat(getPartitionState().getVersionCounts(0).getParkedCount()).isEqualTo(1);

    applySuccessfully(createParking(CLAIM, epoch, 1, false));
    assertThat(listDueTaskIds(1000)).hasSize(3);
    assertThat(getPartitionState().getVersionCounts(0).getParkedCount()).isZero();
  }

  @Test
  void cancelsParkedStreamWithoutRelease() {
    applySuccessfully(createParking(CLAIM, epoch, 1, true));
    applySuccessfully(
        createAppend(
            CLAIM, epoch, 1, createStep("a").setKind(RecordKind.CANCELLED).clearRelease()));
    StreamHead head = loadStream(CLAIM).getHead();
    assertThat(head.getStatus()).isEqualTo(StreamStatus.STREAM_CANCELLED);
    assertThat(head.hasParking()).isFalse();
    assertThat(listDueTaskIds(1000)).containsExactly("effect:0:2");
  }
}
