package io.pinlog.server.limits;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends a transfer whose client makes no progress: after 30 s, or after 2 s while the resource that
 * it holds is scarce. Time is counted in checks, so a pause of the node does not count. Confined to
 * its connection's event loop.
 */
public final class StallTimer {
  /** The least that counts as progress. */
  public static final int PROGRESS_BYTES = 64 << 10;

  private static final long CHECK_INTERVAL_MS = 500;
  private static final int MAX_CHECK_COUNT = 60;
  private static final int MAX_SCARCE_CHECK_COUNT = 4;

  private final ScheduledExecutorService loop;
  private final BooleanSupplier isResourceScarce;
  private final Consumer<PinlogException> timeoutHandler;
  private @Nullable Future<?> checks;
  private int checkCount;

  public StallTimer(
      ScheduledExecutorService loop,
      BooleanSupplier isResourceScarce,
      Consumer<PinlogException> timeoutHandler) {
    this.loop = loop;
    this.isResourceScarce = isResourceScarce;
    this.timeoutHandler = timeoutHandler;
  }

  /** Has no effect on a running timer. */
  public void startTimer() {
    if (checks == null) {
      checkCount = 0;
      checks =
          loop.scheduleWithFixedDelay(
              this::checkProgress, CHECK_INTERVAL_MS, CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
  }

  public void recordProgress() {
    checkCount = 0;
  }

  public void stopTimer() {
    if (checks != null) {
      checks.cancel(false);
      checks = null;
    }
  }

  private void checkProgress() {
    if (++checkCount
        >= (isResourceScarce.getAsBoolean() ? MAX_SCARCE_CHECK_COUNT : MAX_CHECK_COUNT)) {
      stopTimer();
      timeoutHandler.accept(
          new PinlogException(
              ErrorCode.UNAVAILABLE,
              "Expected the client to continue its transfer, found no progress for %d ms"
                  .formatted(checkCount * CHECK_INTERVAL_MS)));
    }
  }
}
