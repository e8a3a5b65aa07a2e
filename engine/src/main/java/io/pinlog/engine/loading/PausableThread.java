package io.pinlog.engine.loading;

import org.jspecify.annotations.Nullable;

/**
 * A daemon thread that another thread can delay at its next {@linkplain InterruptChecks check}.
 * Unlike an interrupt, that does not change the result of the code.
 */
public final class PausableThread extends Thread {
  private volatile @Nullable Runnable pendingPause;

  public PausableThread(String name, Runnable task) {
    super(task, name);
    setDaemon(true);
  }

  /** Makes this thread run {@code pause} once, or cancels such a request if it is null. */
  public void setPendingPause(@Nullable Runnable pause) {
    pendingPause = pause;
  }

  void runPendingPause() {
    Runnable pause = pendingPause;
    if (pause != null) {
      pendingPause = null;
      // Other threads wait for a static initializer, so it is never delayed.
      if (InterruptChecks.canAbortCaller()) {
        pause.run();
      }
    }
  }
}
