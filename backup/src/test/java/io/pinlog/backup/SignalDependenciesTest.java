package io.pinlog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Deliveries;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SignalDependenciesTest {
  private final SignalDependencies dependencies = new SignalDependencies();

  @Test
  void keepsConsistentCut() {
    addSignal(1, 10, 2, 20, 30);
    for (Map<Integer, Long> cut :
        List.of(
            Map.of(1, 9L, 2, 19L),
            Map.of(1, 10L, 2, 19L),
            Map.of(1, 29L, 2, 20L),
            Map.of(1, 30L, 2, 20L))) {
      assertThat(dependencies.findConsistentCut(cut)).isEqualTo(cut);
    }
  }

  @Test
  void excludesConfirmationOfMissingDelivery() {
    addSignal(1, 10, 2, 20, 30);
    assertThat(dependencies.findConsistentCut(Map.of(1, 35L, 2, 19L)))
        .isEqualTo(Map.of(1, 29L, 2, 19L));
  }

  @Test
  void excludesResetThatReportsAMissingDeliveryAsIrreversible() {
    DeliveryId id = DeliveryId.newBuilder().setSenderId("account/1").setPosition(7).build();
    addRecord(
        2,
        20,
        StreamRecord.newBuilder()
            .setKind(RecordKind.SIGNAL)
            .setRequestId(Deliveries.createRequestId(id)));
    addRecord(
        1,
        30,
        StreamRecord.newBuilder()
            .setKind(RecordKind.RESET)
            .addDecisions(
                Decision.newBuilder().setKind(DecisionKind.CANCEL_TASK).setName("signal:7:0")));

    assertThat(dependencies.findConsistentCut(Map.of(1, 35L, 2, 19L)))
        .isEqualTo(Map.of(1, 29L, 2, 19L));
  }

  @Test
  void excludesTransitiveDependents() {
    addSignal(1, 10, 2, 20, 100);
    addSignal(2, 21, 3, 30, 100);
    addSignal(4, 5, 3, 31, 40);
    assertThat(dependencies.findConsistentCut(Map.of(1, 9L, 2, 50L, 3, 50L, 4, 50L)))
        .isEqualTo(Map.of(1, 9L, 2, 19L, 3, 29L, 4, 39L));
  }

  private void addSignal(
      int senderId,
      long decisionIndex,
      int receiverId,
      long deliveryIndex,
      long confirmationIndex) {
    Task task =
        Task.newBuilder()
            .setDecision(Decision.newBuilder().setKind(DecisionKind.SEND_SIGNAL))
            .setStreamId("account/" + senderId)
            .setPosition(7)
            .setTaskId("signal:7:0")
            .build();
    addRecord(
        senderId,
        decisionIndex,
        StreamRecord.newBuilder()
            .setKind(RecordKind.TIMER_FIRED)
            .setPosition(7)
            .addDecisions(Decision.newBuilder().setKind(DecisionKind.SEND_SIGNAL)));
    addRecord(
        receiverId,
        deliveryIndex,
        StreamRecord.newBuilder()
            .setKind(RecordKind.SIGNAL)
            .setRequestId(Tasks.createIdempotencyKey(task)));
    addRecord(
        senderId,
        confirmationIndex,
        StreamRecord.newBuilder()
            .setKind(RecordKind.SIGNAL_SENT)
            .setRequestId(Tasks.createRequestId(task)));
  }

  private void addRecord(int groupId, long logIndex, StreamRecord.Builder record) {
    dependencies.addChange(
        groupId,
        StreamChange.newBuilder()
            .setStreamId("account/" + groupId)
            .setRecord(record.setLogIndex(logIndex))
            .build());
  }
}
