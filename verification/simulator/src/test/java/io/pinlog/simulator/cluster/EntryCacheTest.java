package io.pinlog.simulator.cluster;

import static io.pinlog.simulator.cluster.Scenario.A;
import static io.pinlog.simulator.cluster.Scenario.B;
import static io.pinlog.simulator.cluster.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Request;
import io.pinlog.core.replica.ReplicaOptions;
import io.pinlog.raft.RaftOptions;
import io.pinlog.storage.wal.LogOptions;
import org.junit.jupiter.api.Test;

class EntryCacheTest {
  private static final int HEAP_BYTES = 4 << 20;
  private static final int ENTRY_BYTES = 32 << 10;

  @Test
  void replicaThatReceivesFasterThanItAppliesCachesAnEighthOfItsHeap() {
    Scenario scenario = createScenario(ReplicaOptions.DEFAULT);
    scenario.cluster.getNode(C).stateMachineStalledUntilMs = scenario.getTimeMillis() + 20_000;
    long appliedIndex = scenario.getStatus(C).appliedIndex();

    commitEntries(scenario);
    scenario.runFor(200);

    assertThat(scenario.getStatus(C).appliedIndex()).isEqualTo(appliedIndex);
    assertThat(scenario.getStatus(C).lastIndex()).isEqualTo(scenario.getStatus(A).lastIndex());
    assertThat(scenario.getProcess(C).host.sumCachedBytes())
        .isBetween(HEAP_BYTES / 16L, HEAP_BYTES / 8L);
    checkEvictedEntriesApply(scenario);
  }

  @Test
  void laggingReplicaCachesNoEntriesAheadOfItsApplier() {
    Scenario scenario =
        createScenario(
            ReplicaOptions.DEFAULT.withRaft(
                new RaftOptions(100, 600, 900, ENTRY_BYTES, 2 * ENTRY_BYTES)));
    scenario.connectOnly(A, B);
    commitEntries(scenario);
    scenario.cluster.getNode(C).stateMachineStalledUntilMs = scenario.getTimeMillis() + 20_000;

    scenario.connectOnly(A, B, C);
    scenario.waitUntil(
        () -> scenario.getStatus(C).lastIndex() == scenario.getStatus(A).lastIndex());
    scenario.runFor(200);

    assertThat(scenario.getProcess(C).host.sumCachedBytes()).isLessThan(HEAP_BYTES / 16L);
    checkEvictedEntriesApply(scenario);
  }

  private static Scenario createScenario(ReplicaOptions options) {
    Scenario scenario =
        new Scenario(
            new Settings(
                /* replicaCount= */ 3,
                /* nodeCount= */ 3,
                /* groupCount= */ 1,
                /* maxDiskMs= */ 1,
                /* maxApplyMs= */ 0,
                /* maxThinkMs= */ 20,
                /* hasPacedNodes= */ false,
                options.limitToHeap(HEAP_BYTES),
                LogOptions.createForRetention(4L * HEAP_BYTES, /* repairable= */ true)),
            1);
    scenario.waitUntil(
        () -> scenario.getStatus(C).appliedIndex() == scenario.getStatus(A).lastIndex());
    return scenario;
  }

  private static void commitEntries(Scenario scenario) {
    for (int index = 0; index < HEAP_BYTES / ENTRY_BYTES; index++) {
      Request.Builder write = scenario.createWrite().toBuilder();
      write
          .getMetadataCommandBuilder()
          .getEntriesBuilder(0)
          .setValue(ByteString.copyFrom(new byte[ENTRY_BYTES]));
      scenario.awaitSuccess(scenario.sendRequest(A, write.build()));
    }
  }

  private static void checkEvictedEntriesApply(Scenario scenario) {
    scenario.waitUntil(
        () -> scenario.getStatus(C).appliedIndex() == scenario.getStatus(A).appliedIndex());
    scenario.checkRecovery();
  }
}
