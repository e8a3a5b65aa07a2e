package io.pinlog.importer.environment;

import com.google.common.base.Throwables;
import io.pinlog.client.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs blocking work on the threads of an {@link ImportEnvironment}. */
public final class ParallelTasks {
  /** Blocking work on one item. */
  @FunctionalInterface
  public interface Action<T> {
    void processItem(T item) throws InterruptedException;
  }

  /** Blocking work. */
  @FunctionalInterface
  public interface Task {
    void run() throws InterruptedException;
  }

  private ParallelTasks() {}

  /** Starts the items in order. The first failure interrupts the other threads, and is thrown. */
  public static <T> void processItems(
      ImportEnvironment environment, List<T> items, int maxThreadCount, Action<T> action) {
    if (items.isEmpty()) {
      return;
    }
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicInteger remainingCount = new AtomicInteger(items.size());
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    Task task =
        () -> {
          for (int index = nextIndex.getAndIncrement();
              index < items.size() && !outcome.isDone();
              index = nextIndex.getAndIncrement()) {
            action.processItem(items.get(index));
            if (remainingCount.decrementAndGet() == 0) {
              outcome.complete(true);
            }
          }
        };
    try (ExecutorService threads =
        Executors.newThreadPerTaskExecutor(environment.getThreadFactory())) {
      try {
        for (int thread = 0; thread < Math.min(maxThreadCount, items.size()); thread++) {
          threads.execute(() -> runTask(task, outcome));
        }
        awaitOutcome(outcome);
      } finally {
        outcome.complete(false);
        threads.shutdownNow();
      }
    }
  }

  /** Returns false, and interrupts {@code task} without waiting for it, after {@code timeout}. */
  public static boolean runWithTimeout(ImportEnvironment environment, Duration timeout, Task task)
      throws InterruptedException {
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    Thread thread =
        environment
            .getThreadFactory()
            .newThread(
                () -> {
                  runTask(task, outcome);
                  outcome.complete(true);
                });
    thread.start();
    try {
      environment.awaitCompletion(outcome, timeout);
      return outcome.isDone() && awaitOutcome(outcome);
    } finally {
      thread.interrupt();
    }
  }

  /** Throws a task's unchecked exception with its own type. */
  public static <T> T awaitOutcome(CompletableFuture<T> outcome) {
    Futures.await(outcome.handle((_, _) -> true));
    if (outcome.isCompletedExceptionally()) {
      Throwables.throwIfUnchecked(outcome.exceptionNow());
    }
    return Futures.await(outcome);
  }

  /** Passes a failure of {@code task} to {@code outcome}. */
  public static void runTask(Task task, CompletableFuture<?> outcome) {
    try {
      task.run();
    } catch (InterruptedException | RuntimeException | Error e) {
      outcome.completeExceptionally(e);
    }
  }
}
