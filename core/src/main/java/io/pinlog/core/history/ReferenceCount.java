package io.pinlog.core.history;

import java.util.concurrent.atomic.AtomicInteger;

/** A thread-safe reference count that starts at 1 and runs an action when it reaches 0. */
public final class ReferenceCount {
  private final AtomicInteger count = new AtomicInteger(1);
  private final Runnable releaseAction;

  public ReferenceCount(Runnable releaseAction) {
    this.releaseAction = releaseAction;
  }

  /** Adds a reference, unless the count has reached 0. */
  public boolean tryRetain() {
    return count.getAndUpdate(value -> value == 0 ? 0 : value + 1) != 0;
  }

  /** Adds a reference on behalf of a caller that already holds one. */
  public void retain() {
    if (!tryRetain()) {
      throw new IllegalStateException("Expected a positive reference count, found 0");
    }
  }

  public void release() {
    if (count.decrementAndGet() == 0) {
      releaseAction.run();
    }
  }
}
