package io.pinlog.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.Response;
import io.pinlog.client.ClusterClient;
import io.pinlog.worker.environment.SystemEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartScheduleTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5, 6, 60})
  void workersOfDifferentZonesRestartAtLeastOnePhaseApart(int nodeCount) {
    Random random = new Random(nodeCount);
    List<NodeInfo> nodes = createNodes(nodeCount);
    long[] restartTimesMs = new long[nodeCount];
    for (int index = 0; index < nodeCount; index++) {
      long timeMs = 1_800_000_000_000L + random.nextInt(20_000);
      Duration delay = RestartSchedule.computeDelay(nodes, index, timeMs);
      assertThat(delay).isBetween(Duration.ZERO, Duration.ofSeconds(90));
      restartTimesMs[index] = timeMs + delay.toMillis();
      for (int other = 0; other < index; other++) {
        if (!nodes.get(other).getZone().equals(nodes.get(index).getZone())) {
          assertThat(Duration.ofMillis(restartTimesMs[index] - restartTimesMs[other]).abs())
              .isGreaterThanOrEqualTo(RestartSchedule.PHASE_DURATION);
        }
      }
    }
  }

  @Test
  void onlyWorkerRestartsAtOnce() {
    assertThat(RestartSchedule.computeDelay(createNodes(1), 0, 1)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void urgentRequestOrFailedLookupEndsTheDelay(boolean isUrgent) {
    CompletableFuture<Boolean> urgentRequest = new CompletableFuture<>();
    CompletableFuture<Response> lookup = new CompletableFuture<>();
    CompletableFuture<?> restart =
        RestartSchedule.delayRequest(
            CompletableFuture.completedFuture(true),
            urgentRequest,
            new ClusterClient(_ -> lookup),
            new SystemEnvironment());
    assertThat(restart).isNotDone();

    if (isUrgent) {
      urgentRequest.complete(true);
      assertThat(restart).isDone();
    }
    lookup.completeExceptionally(new PinlogException(ErrorCode.UNAVAILABLE, "Injected failure"));
    assertThat(restart).succeedsWithin(Duration.ofMinutes(1));
  }

  private static List<NodeInfo> createNodes(int nodeCount) {
    return IntStream.range(0, nodeCount)
        .mapToObj(
            index -> NodeInfo.newBuilder().setNodeId(index).setZone("zone" + index % 3).build())
        .toList();
  }
}
