package io.pinlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Response;
import io.pinlog.client.ClusterClient;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class StatusPollerTest {
  private final AtomicInteger attemptCount = new AtomicInteger();

  @Test
  void repeatsARetryableFailure() {
    pollUntilAttempt(3, ErrorCode.UNAVAILABLE, Duration.ofMinutes(15));
    assertThat(attemptCount).hasValue(3);
  }

  @Test
  void differentFailuresAreNoProgress() {
    assertThatThrownBy(() -> pollUntilAttempt(3, ErrorCode.UNAVAILABLE, Duration.ZERO))
        .hasMessageContainingAll("Waited 0 s", "attempt 2");
  }

  @Test
  void finalFailureEndsTheWait() {
    assertThatThrownBy(() -> pollUntilAttempt(2, ErrorCode.NOT_FOUND, Duration.ofMinutes(15)))
        .hasMessageContaining("attempt 1");
  }

  @Test
  void requestIsRepeatedOnlyWhileUnavailableAndUntilTheTimeout() {
    assertThat(requestUntilAttempt(2, ErrorCode.UNAVAILABLE, Duration.ofMinutes(15))).isEqualTo(2);
    assertThatThrownBy(() -> requestUntilAttempt(4, ErrorCode.UNAVAILABLE, Duration.ZERO))
        .hasMessageContaining("attempt 3");
    assertThatThrownBy(() -> requestUntilAttempt(5, ErrorCode.CONFLICT, Duration.ofMinutes(15)))
        .hasMessageContaining("attempt 4");
  }

  private int requestUntilAttempt(int lastAttempt, ErrorCode code, Duration timeout) {
    return new StatusPoller(new ClusterClient(_ -> new CompletableFuture<>()), _ -> {}, timeout)
        .retryRequest(
            () ->
                attemptCount.incrementAndGet() < lastAttempt
                    ? CompletableFuture.failedFuture(
                        new PinlogException(code, "attempt " + attemptCount))
                    : CompletableFuture.completedFuture(attemptCount.get()));
  }

  private void pollUntilAttempt(int lastAttempt, ErrorCode code, Duration timeout) {
    ClusterClient cluster =
        new ClusterClient(_ -> CompletableFuture.completedFuture(Response.getDefaultInstance()));
    new StatusPoller(cluster, _ -> {}, timeout)
        .waitUntilDone(
            _ -> {
              if (attemptCount.incrementAndGet() < lastAttempt) {
                throw new PinlogException(code, "attempt " + attemptCount);
              }
              return Optional.empty();
            });
  }
}
