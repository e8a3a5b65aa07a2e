package io.pinlog.server.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.DiskStatus;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class CommonDiskDelayTest {
  @Test
  void onlyTheLatencyThatMostDisksShareCounts() {
    assertThat(estimateCommitMs(400, 410, 420)).isEqualTo(800);
    assertThat(estimateCommitMs(400, 1, 400, 400)).isEqualTo(800);
    assertThat(estimateCommitMs(400, 1, 400)).isEqualTo(2);
    assertThat(estimateCommitMs(1, 400, 400)).isEqualTo(2);
    assertThat(estimateCommitMs(400)).isZero();
  }

  private static long estimateCommitMs(long ownMs, long... peerMs) {
    return CommonDiskDelay.estimateCommitMs(
        createStatus(ownMs),
        Arrays.stream(peerMs).mapToObj(CommonDiskDelayTest::createStatus).toList());
  }

  private static DiskStatus createStatus(long syncLatencyMs) {
    return DiskStatus.newBuilder().setSyncLatencyMs(syncLatencyMs).build();
  }
}
