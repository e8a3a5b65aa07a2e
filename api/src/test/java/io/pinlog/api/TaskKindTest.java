package io.pinlog.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The conditions that other code assumes of every declaration. */
class TaskKindTest {
  @ParameterizedTest
  @EnumSource
  void derivedTasksFollowTheDeclaration(TaskKind kind) {
    assertThat(DecisionKind.values())
        .filteredOn(decision -> TaskKind.findKind(decision) == kind)
        .isNotEmpty()
        .allSatisfy(decision -> checkDeclaration(kind, decision));
  }

  private static void checkDeclaration(TaskKind kind, DecisionKind decision) {
    StreamRecord creation =
        StreamRecord.newBuilder()
            .addDecisions(Decision.newBuilder().setKind(decision).setName("name"))
            .build();
    String taskId = listTasksAfter(creation, StreamRecord.newBuilder()).get(0).getTaskId();

    assertThat(TaskKind.findById(taskId)).isEqualTo(kind);
    assertThat(TaskKind.findByOutcome(kind.getOutcomeKind())).isEqualTo(kind);
    assertThat(listTasksAfter(creation, StreamRecord.newBuilder().setTaskId(taskId))).isEmpty();
    assertThat(listTasksAfter(creation, StreamRecord.newBuilder().setKind(RecordKind.CANCELLED)))
        .hasSize(Tasks.isAllowedAfterClose(kind.getOutcomeKind()) ? 1 : 0);
    assertThat(listTasksAfter(creation, StreamRecord.newBuilder().setKind(RecordKind.RESET)))
        .hasSize(kind.getOnReset() == TaskKind.OnReset.RESTART ? 0 : 1);
  }

  /** The store stops at the timers when it looks for a task with failed attempts. */
  @Test
  void timersSortLast() {
    assertThat(TaskKind.ALL)
        .allMatch(kind -> kind.getIdPrefix().compareTo(TaskKind.TIMER.getIdPrefix()) <= 0);
  }

  /** A reset handles the overdue ones as timers, and a stream indexes only one queue of them. */
  @Test
  void onlyTimersAreOrderedByDueTimeOrEndedByAClose() {
    assertThat(TaskKind.ALL)
        .filteredOn(
            kind ->
                kind.getOrder() == TaskKind.Order.DUE_TIME
                    || (kind.getOnClose() == TaskKind.OnClose.DELETE
                        && kind.getOnReset() != TaskKind.OnReset.REFUSE))
        .containsExactly(TaskKind.TIMER);
  }

  private static List<Task> listTasksAfter(StreamRecord creation, StreamRecord.Builder next) {
    return TaskTable.listCreatedTasks("claim/1", List.of(creation, next.setPosition(1).build()));
  }
}
