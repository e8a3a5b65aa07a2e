package io.pinlog.simulator.workflow;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/** Access to the JDK's internal support for custom schedulers of virtual threads. */
final class VirtualThreads {
  private static final Constructor<?> BUILDER_CONSTRUCTOR;
  private static final Field THREAD_FIELD;

  static {
    try {
      BUILDER_CONSTRUCTOR = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      BUILDER_CONSTRUCTOR.setAccessible(true);
      // A continuation is a lambda that captures only its thread.
      List<Runnable> continuations = new ArrayList<>();
      createFactory(continuations::add).newThread(() -> {}).start();
      THREAD_FIELD = continuations.getFirst().getClass().getDeclaredFields()[0];
      THREAD_FIELD.setAccessible(true);
    } catch (ReflectiveOperationException | RuntimeException e) {
      throw new IllegalStateException(
          "The workflow simulation needs JDK 25 with --add-opens java.base/java.lang=ALL-UNNAMED",
          e);
    }
  }

  private VirtualThreads() {}

  /**
   * Returns a factory whose threads pass a continuation to {@code scheduler} whenever they can run.
   * So does every virtual thread that they start.
   */
  static ThreadFactory createFactory(Executor scheduler) {
    try {
      return ((Thread.Builder) BUILDER_CONSTRUCTOR.newInstance(scheduler)).factory();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot create a virtual thread builder", e);
    }
  }

  static Thread getThread(Runnable continuation) {
    try {
      return (Thread) THREAD_FIELD.get(continuation);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot read the thread of a continuation", e);
    }
  }
}
