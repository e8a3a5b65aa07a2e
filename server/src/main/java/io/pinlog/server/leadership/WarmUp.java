package io.pinlog.server.leadership;

import java.util.function.BooleanSupplier;

/** Runs the code of a leader without any effect on the cluster, so that the JVMs compile it. */
@FunctionalInterface
public interface WarmUp {
  /**
   * Blocks until the node has shown that it can lead commands of {@code bytesPerSecond},
   * compilation has settled, a time limit has passed, or {@code cancelled} is true.
   *
   * @param overdueListener runs when the node's readiness must no longer wait for the warm-up
   */
  void runWarmUp(long bytesPerSecond, BooleanSupplier cancelled, Runnable overdueListener);
}
