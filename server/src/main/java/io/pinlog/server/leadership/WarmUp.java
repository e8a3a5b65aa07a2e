package io.pinlog.server.leadership;

import java.util.function.BooleanSupplier;

/** Runs the code of a leader without any effect on the cluster, so that the JVMs compile it. */
@FunctionalInterface
public interface WarmUp {
  /**
   * Blocks until the node has shown that it can lead commands of {@code bytesPerSecond},
   * compilation has settled, a timeout has passed, or {@code cancelled} is true.
   */
  void runWarmUp(long bytesPerSecond, BooleanSupplier cancelled);
}
