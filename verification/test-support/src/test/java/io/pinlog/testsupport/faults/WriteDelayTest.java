package io.pinlog.testsupport.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WriteDelayTest {
  private static final String STREAM_ID = "counter/a";
  private static final WriteDelay DELAY = new WriteDelay(STREAM_ID, 10, 100);

  @Test
  void timeBeforeAndAfterAQuorumLossCounts() {
    assertThat(DELAY.excludeQuorumLoss(List.of(createFault(20, 70, Slots.ALL))))
        .containsExactly(new WriteDelay(STREAM_ID, 10, 20), new WriteDelay(STREAM_ID, 70, 100));
    assertThat(DELAY.excludeQuorumLoss(List.of(createFault(0, 100, Slots.ALL)))).isEmpty();
  }

  @Test
  void quorumLossOfAnotherPartitionOrTimeExcludesNothing() {
    SlotRange otherSlots = Slots.createRange(0, Slots.computeSlot(STREAM_ID));
    List<FaultRecord> faults =
        List.of(
            createFault(0, 10, Slots.ALL),
            createFault(20, 70, otherSlots),
            createFault(100, 200, Slots.ALL));
    assertThat(DELAY.excludeQuorumLoss(faults)).containsExactly(DELAY);
    assertThat(DELAY.findPrecedingFault(faults)).contains(faults.get(1));
  }

  private static FaultRecord createFault(long startNanos, long recoveredNanos, SlotRange slots) {
    return new FaultRecord(FaultKind.POWER_OFF, "", startNanos, recoveredNanos, List.of(slots));
  }
}
