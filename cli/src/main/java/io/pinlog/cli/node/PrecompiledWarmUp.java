package io.pinlog.cli.node;

import io.pinlog.server.leadership.WarmUp;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The warm-up of a node that has precompiled the methods of its JVM cache. That code serves a light
 * load, so the node leads no scratch cluster (journal/restart-cost.md).
 */
final class PrecompiledWarmUp implements WarmUp {
  /** About 800 steps per second of a counter. */
  static final long MAX_LIGHT_BYTES_PER_SECOND = 384 << 10;

  /** Each release is compiled separately, so many of them leave no CPU time for slow code. */
  static final int MAX_LIGHT_RELEASE_COUNT = 16;

  private static final Logger LOG = LoggerFactory.getLogger(PrecompiledWarmUp.class);

  private final WarmUp fullWarmUp;
  private final IntSupplier releaseCount;

  PrecompiledWarmUp(WarmUp fullWarmUp, IntSupplier releaseCount) {
    this.releaseCount = releaseCount;
    this.fullWarmUp = fullWarmUp;
  }

  @Override
  public void runWarmUp(long bytesPerSecond, BooleanSupplier cancelled, Runnable overdueListener) {
    if (bytesPerSecond > MAX_LIGHT_BYTES_PER_SECOND
        || releaseCount.getAsInt() > MAX_LIGHT_RELEASE_COUNT) {
      fullWarmUp.runWarmUp(bytesPerSecond, cancelled, overdueListener);
    } else {
      LOG.info("Skipping the warm-up: precompiled code serves {} bytes/s", bytesPerSecond);
    }
  }
}
