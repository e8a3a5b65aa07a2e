package io.pinlog.worker.logic;

import static io.pinlog.worker.logic.HydratedState.MAX_DEFERRED_COST;
import static io.pinlog.worker.logic.HydratedState.MIN_SNAPSHOT_COST;
import static io.pinlog.worker.logic.HydratedState.SNAPSHOT_BURST_COUNT;
import static io.pinlog.worker.logic.HydratedState.SNAPSHOT_INTERVAL_MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.engine.WorkflowInstance;
import org.junit.jupiter.api.Test;

class HydratedStateTest {
  private static final long START_TIME_MS = 1_000_000;

  private final HydratedState state =
      new HydratedState(ByteString.EMPTY, WorkflowInstance.createEmpty("account/a"), 0);

  @Test
  void busyStreamWritesOneSnapshotPerIntervalAfterABurst() {
    assertThat(acquireSnapshots(START_TIME_MS)).isEqualTo(SNAPSHOT_BURST_COUNT);
    assertThat(acquireSnapshots(START_TIME_MS + SNAPSHOT_INTERVAL_MS - 1)).isZero();
    assertThat(acquireSnapshots(START_TIME_MS + SNAPSHOT_INTERVAL_MS)).isOne();
    assertThat(acquireSnapshots(2 * START_TIME_MS)).isEqualTo(SNAPSHOT_BURST_COUNT);
  }

  @Test
  void longTailIsNeverDeferredAndDelaysNoLaterSnapshot() {
    for (int index = 0; index < 100; index++) {
      assertThat(state.tryAcquireSnapshot(START_TIME_MS, MAX_DEFERRED_COST)).isTrue();
    }
    assertThat(acquireSnapshots(START_TIME_MS + SNAPSHOT_INTERVAL_MS)).isOne();
  }

  @Test
  void earlierClockDelaysOnlyOneInterval() {
    acquireSnapshots(START_TIME_MS);

    assertThat(acquireSnapshots(0)).isZero();
    assertThat(acquireSnapshots(SNAPSHOT_INTERVAL_MS)).isOne();
  }

  private int acquireSnapshots(long timeMs) {
    int count = 0;
    for (int index = 0; index < 100; index++) {
      count += state.tryAcquireSnapshot(timeMs, MIN_SNAPSHOT_COST) ? 1 : 0;
    }
    return count;
  }
}
