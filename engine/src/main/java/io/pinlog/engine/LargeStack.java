package io.pinlog.engine;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Repeats a call that overflowed its stack on a much larger one. Interpreted frames are larger than
 * compiled ones, so a step that fitted a warm JVM's stack may not fit that of a new JVM. Live steps
 * never get the large stack, so every stored step fits it.
 */
final class LargeStack {
  /** At least 32 times a thread's default stack. Only the pages in use take memory. */
  private static final long STACK_BYTES = 64 << 20;

  /** Bounds the native memory, because an infinite recursion uses every page of its stack. */
  private static final Semaphore THREAD_PERMITS = new Semaphore(2, /* fair= */ true);

  private LargeStack() {}

  /** {@code call} must be free of side effects. It receives the caller's interrupt. */
  static <T> T callWithRetry(Supplier<T> call) {
    try {
      return call.get();
    } catch (PinlogException e) {
      if (!(e.getCause() instanceof StackOverflowError)) {
        throw e;
      }
    }
    FutureTask<T> task = new FutureTask<>(call::get);
    Thread thread = new Thread(null, task, "large-stack", STACK_BYTES);
    thread.setDaemon(true);
    try {
      THREAD_PERMITS.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "a call that overflowed its stack was interrupted while it waited for a larger one",
          e);
    }
    try {
      thread.start();
      return awaitResult(task, thread);
    } finally {
      THREAD_PERMITS.release();
    }
  }

  private static <T> T awaitResult(FutureTask<T> task, Thread thread) {
    boolean interrupted = false;
    try {
      while (true) {
        try {
          return task.get();
        } catch (InterruptedException e) {
          interrupted = true;
          thread.interrupt();
        } catch (ExecutionException e) {
          if (e.getCause() instanceof Error error) {
            throw error;
          }
          throw e.getCause() instanceof RuntimeException cause
              ? cause
              : new IllegalStateException(e);
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
