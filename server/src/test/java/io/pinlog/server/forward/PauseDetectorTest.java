package io.pinlog.server.forward;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.WorkflowRequest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  private long nowMs;
  private final PauseDetector detector = new PauseDetector(() -> nowMs);

  @Test
  void delayCoversConsecutivePausesUntilTheBacklogIsRead() {
    runTicks(4);
    assertThat(readReportedDelayMs()).isZero();

    nowMs += 3_000;
    assertThat(readReportedDelayMs()).isEqualTo(3_000);
    runTicks(4);
    nowMs += 60_000;
    runTicks(4);
    assertThat(readReportedDelayMs()).isEqualTo(65_000);

    runTicks(20);
    assertThat(readReportedDelayMs()).isZero();
  }

  @Test
  void closedDetectorReportsNoDelay() {
    detector.close();
    nowMs += 3_000;

    assertThat(readReportedDelayMs()).isZero();
  }

  private long readReportedDelayMs() {
    return detector
        .wrapExecutor(
            request ->
                CompletableFuture.completedFuture(
                    Response.newBuilder().setCallId(request.getMaxDelayMs()).build()))
        .execute(Request.newBuilder().setWorkflow(WorkflowRequest.getDefaultInstance()).build())
        .join()
        .getCallId();
  }

  private void runTicks(int tickCount) {
    for (int index = 0; index < tickCount; index++) {
      nowMs += PauseDetector.TICK_MS;
      detector.recordTick();
    }
  }
}
