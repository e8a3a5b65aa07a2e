package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import org.junit.jupiter.api.Test;

class RevokedTokensTest extends PartitionFixture {
  private static final Request REVOCATION =
      Request.newBuilder().setPartitionSlots(Slots.ALL).setRevokeToken("key").build();

  @Test
  void revocationSurvivesARestartAndASplit() {
    applySuccessfully(REVOCATION);

    assertThat(new PartitionStateMachine(store, Slots.ALL).findRevocationKeys())
        .containsExactly("key");
    assertThat(splitPartition().findRevocationKeys()).containsExactly("key");
    assertThat(machine.findRevocationKeys()).containsExactly("key");
    assertRefused(ErrorCode.WRONG_PARTITION, REVOCATION);
  }

  @Test
  void thirdLevelHasNoRevocation() {
    featureLevel = FeatureLevels.THIRD_LEVEL;

    assertThat(applyEntry(REVOCATION))
        .isEqualTo(applyEntry(REVOCATION.toBuilder().clearOperation().build()));
    assertThat(machine.findRevocationKeys()).isEmpty();
  }
}
