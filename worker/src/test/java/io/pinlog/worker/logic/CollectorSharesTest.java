package io.pinlog.worker.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.pinlog.engine.loading.InterruptChecks;
import io.pinlog.engine.loading.UserCode;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CollectorSharesTest {
  private static final ByteString LARGE_RELEASE = ByteString.copyFromUtf8("large");
  private static final ByteString SMALL_RELEASE = ByteString.copyFromUtf8("small");
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(1);

  private final AtomicInteger tickCount = new AtomicInteger();
  private final AtomicInteger waitCount = new AtomicInteger();
  private final AtomicLong pauseMs = new AtomicLong();
  private final AtomicReference<byte[]> allocation = new AtomicReference<>();
  private final LogicWatchdog watchdog = new LogicWatchdog(STEP_TIMEOUT, createEnvironment());

  @AfterEach
  void closeWatchdog() {
    watchdog.close();
  }

  @Test
  void releaseThatCausesPausesWaitsBeyondItsDeadlineWithoutFailing() {
    watchdog.getCpuShare("large");
    watchdog.getCpuShare("small");
    assertThat(runPausingCall(() -> true).isVirtual()).isTrue();

    assertThat(runPausingCall(() -> waitCount.get() > 0).isVirtual()).isFalse();

    assertThat(runSmallCall(SMALL_RELEASE).isVirtual()).isTrue();
    assertThat(waitCount).hasValue(1);
  }

  @Test
  void measurementEndsAfterConsecutiveSmallCalls() {
    watchdog.getCpuShare("large");
    watchdog.getCpuShare("small");
    runPausingCall(() -> true);

    for (int index = 0; index < CollectorShares.SMALL_CALL_COUNT; index++) {
      assertThat(runSmallCall(LARGE_RELEASE).isVirtual()).isFalse();
    }

    assertThat(runSmallCall(LARGE_RELEASE).isVirtual()).isTrue();
    assertThat(waitCount).hasValue(0);
  }

  @Test
  void onlyApplicationIsNotMeasured() {
    watchdog.getCpuShare("large");
    runPausingCall(() -> true);

    assertThat(runSmallCall(LARGE_RELEASE).isVirtual()).isTrue();
  }

  /** Allocates during a pause of 1 s, and returns its thread once {@code isFinished} holds. */
  private Thread runPausingCall(BooleanSupplier isFinished) {
    return watchdog.runCalls(
        runner ->
            runner.runLogic(
                new LogicRunner.CallKey(LogicRunner.CallKind.STEP, LARGE_RELEASE),
                () ->
                    UserCode.callLogic(
                        () -> {
                          allocation.set(new byte[16 << 20]);
                          pauseMs.addAndGet(1_000);
                          int endTick = tickCount.get() + 3;
                          while (tickCount.get() < endTick || !isFinished.getAsBoolean()) {
                            InterruptChecks.checkInterrupt();
                          }
                          InterruptChecks.checkInterrupt();
                          return Thread.currentThread();
                        })));
  }

  private Thread runSmallCall(ByteString release) {
    return watchdog.runCalls(
        runner ->
            runner.runLogic(
                new LogicRunner.CallKey(LogicRunner.CallKind.STEP, release),
                Thread::currentThread));
  }

  /** Returns the real environment, with the test's collection pauses. */
  private WorkerEnvironment createEnvironment() {
    WorkerEnvironment system = new SystemEnvironment();
    return Reflection.newProxy(
        WorkerEnvironment.class,
        (_, method, arguments) -> {
          if (method.getName().equals("getCollectionPauseMs")) {
            tickCount.incrementAndGet();
            return pauseMs.get();
          }
          waitCount.addAndGet(method.getName().equals("sleepFor") ? 1 : 0);
          return method.invoke(system, arguments);
        });
  }
}
