package io.pinlog.worker.logic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ProjectorPermitsTest {
  @Test
  void stuckCallsOccupyBoundedThreadsAndDoNotBlockTheirFix() throws InterruptedException {
    ProjectorPermits permits = new ProjectorPermits();
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    AtomicInteger runningCount = new AtomicInteger();
    Runnable stuckCall =
        () ->
            permits.runWithPermit(
                ByteString.copyFromUtf8("faulty"),
                () -> runningCount.incrementAndGet() > 0 && end.join());
    List<Thread> threads =
        Stream.generate(() -> Thread.startVirtualThread(stuckCall))
            .limit(3L * ProjectorPermits.PERMIT_COUNT)
            .toList();
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                runningCount.get() >= ProjectorPermits.PERMIT_COUNT
                    && threads.stream()
                        .noneMatch(thread -> thread.getState() == Thread.State.RUNNABLE));

    assertThat(runningCount).hasValue(ProjectorPermits.PERMIT_COUNT);
    assertThat(permits.runWithPermit(ByteString.copyFromUtf8("fixed"), () -> true)).isTrue();
    end.complete(true);
    for (Thread thread : threads) {
      thread.join();
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void conversionFailsWithoutWaitingOnceTheRunningCallHasExceededTheTimeout() {
    // A call that waits for this timeout hangs the test.
    Duration timeout = Duration.ofDays(1);
    AtomicLong nowNanos = new AtomicLong();
    ProjectorPermits permits = new ProjectorPermits(timeout, nowNanos::get);

    Throwable retryFailure =
        permits.runConverter(
            "claim",
            1,
            "record",
            () -> {
              nowNanos.addAndGet(timeout.toNanos());
              return catchThrowable(() -> permits.runConverter("claim", 1, "record", () -> 1));
            });

    assertThat(retryFailure).hasMessageContaining("another converter call for this record");
    assertThat(permits.runConverter("claim", 1, "record", () -> "converted"))
        .isEqualTo("converted");
  }
}
