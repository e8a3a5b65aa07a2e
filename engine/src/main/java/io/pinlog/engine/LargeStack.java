package io.pinlog.engine;

import io.pinlog.api.PinlogException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/**
 * Repeats a call that overflowed its stack on a much larger one. Interpreted frames are larger than
 * compiled ones, so a step that fitted a warm JVM's stack may not fit that of a new JVM. Live steps
 * never get the large stack, so every stored step fits it.
 */
final class LargeStack {
  /** At least 32 times a thread's default stack. Only the pages in use take memory. */
  private static final long STACK_BYTES = 64 << 20;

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
    thread.start();
    return awaitResult(task, thread);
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
