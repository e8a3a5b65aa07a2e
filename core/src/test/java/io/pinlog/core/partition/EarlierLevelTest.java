package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.core.replica.CorruptDataException;
import org.junit.jupiter.api.Test;

class EarlierLevelTest extends PartitionFixture {
  @Test
  void commandOfAnEarlierLevelNeedsAPeersStateAndIsNeverStored() {
    featureLevel = 2;

    assertThatThrownBy(() -> applyEntry(createDeclaration("log")))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("release 0.3.0");
    machine.finishBatch();
    assertThat(store.getAppliedIndex()).isZero();
  }

  /** The marker of a scrub has neither commands nor a level. */
  @Test
  void entryWithoutCommandsIsAppliedAtAnyLevel() {
    featureLevel = 0;

    applyEntry();

    assertThat(store.getAppliedIndex()).isEqualTo(1);
  }
}
