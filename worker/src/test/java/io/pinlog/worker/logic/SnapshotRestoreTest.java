package io.pinlog.worker.logic;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.client.StoreClient;
import io.pinlog.testkit.ReleaseCompiler;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SnapshotRestoreTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      record Total(long value) {}
      @Workflow(type = "total", version = 1, startsOn = Total.class)
      class TotalLogic implements Logic<Total, Total> {
        public Total createInitialState() { return new Total(0); }
        public Total applyEvent(Total state, Total event, Context context) { return event; }
      }
      """;

  @Test
  void restoreWithoutAPermitFailsInsteadOfDiscardingTheSnapshot() {
    byte[] jar = ReleaseCompiler.compileRelease(SOURCE);
    ByteString release = Hashes.computeSha256(jar);
    WorkerEnvironment environment = new SystemEnvironment();
    try (LogicWatchdog watchdog = new LogicWatchdog(Duration.ofSeconds(30), environment);
        ReleaseCache releases =
            new ReleaseCache(
                _ -> CompletableFuture.completedFuture(jar), watchdog, environment, 16 << 20)) {
      HistoryReplayer replayer =
          new HistoryReplayer(
              new StoreClient(_ -> new CompletableFuture<>()),
              releases,
              watchdog,
              1,
              1,
              Runnable::run);
      CpuShare share = new CpuShare("total", environment);
      share.recordPreemption();
      for (int index = 0; index < CpuShare.PERMIT_COUNT; index++) {
        share.shortCallPermits.acquirePermit();
      }
      LogicRunner runner = new LogicRunner(watchdog, share, _ -> {});

      assertThatThrownBy(
              () ->
                  replayer.restoreSnapshot(
                      Snapshot.getDefaultInstance(),
                      StreamHead.getDefaultInstance(),
                      release,
                      runner))
          .hasMessageContaining("share of the worker's CPU time");
    }
  }
}
