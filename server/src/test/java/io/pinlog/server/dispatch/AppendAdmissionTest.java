package io.pinlog.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.server.limits.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AppendAdmissionTest {
  private static final int CAPACITY =
      (int) (AppendAdmission.LIMIT_BYTES / MemoryBudget.computeRequestCost(0));

  private final AppendAdmission admission = new AppendAdmission();

  @Test
  void floodOnOneSlotLeavesMostSpaceToTheOthers() {
    assertThat(floodSlots(0, 1)).hasSizeBetween(CAPACITY / 10, CAPACITY / 8);
    assertThat(floodSlots(1, 1000)).hasSizeBetween(CAPACITY * 8 / 10, CAPACITY * 9 / 10);
  }

  @Test
  void fullNodeAdmitsIdleSlotsAndHandoffsAndRecovers() {
    List<Request> admitted = floodSlots(0, 1000);
    Request handoff =
        Request.newBuilder()
            .setSlot(0)
            .setStoreCommand(
                StoreCommand.newBuilder().setHandoff(HandoffRequest.getDefaultInstance()))
            .build();

    assertThat(admission.isRefused(createAppend(0))).isTrue();
    assertThat(admission.isRefused(createAppend(1000))).isFalse();
    assertThat(admission.isRefused(createAppend(-1))).isFalse();
    assertThat(admission.isRefused(handoff)).isFalse();

    admission.releaseRequests(admitted);
    assertThat(floodSlots(0, 1000)).hasSameSizeAs(admitted);
  }

  private List<Request> floodSlots(int firstSlot, int slotCount) {
    List<Request> admitted = new ArrayList<>();
    for (int index = 0; index < 2 * CAPACITY; index++) {
      Request append = createAppend(firstSlot + index % slotCount);
      if (!admission.isRefused(append)) {
        admission.chargeRequests(List.of(append));
        admitted.add(append);
      }
    }
    return admitted;
  }

  private static Request createAppend(int slot) {
    return Request.newBuilder()
        .setSlot(slot)
        .setStoreCommand(StoreCommand.newBuilder().setAppend(AppendRequest.getDefaultInstance()))
        .build();
  }
}
