package io.pinlog.backup;

import static io.pinlog.client.Futures.await;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.pinlog.client.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs blocking tasks in parallel. A failure interrupts the remaining tasks. */
final class Parallel {
  private static final int THREAD_COUNT = 16;

  interface IoFunction<T, R> {
    R apply(T input) throws IOException;
  }

  interface IoConsumer<T> {
    void accept(T input) throws IOException;
  }

  private Parallel() {}

  /** Returns the results in the order of {@code inputs}. No task outlives the call. */
  static <T, R> List<R> mapAll(List<T> inputs, IoFunction<T, R> function) {
    return mapAll(inputs, function, Executors.newFixedThreadPool(THREAD_COUNT));
  }

  /** Like {@link #mapAll}, but all at once, for tasks that wait for the nodes. */
  static <T, R> List<R> mapConcurrently(List<T> inputs, IoFunction<T, R> function) {
    return mapAll(inputs, function, Executors.newVirtualThreadPerTaskExecutor());
  }

  static void sleepFor(Duration duration) {
    await(new CompletableFuture<>().completeOnTimeout(true, duration.toMillis(), MILLISECONDS));
  }

  private static <T, R> List<R> mapAll(
      List<T> inputs, IoFunction<T, R> function, ExecutorService threads) {
    try (threads) {
      CompletableFuture<Boolean> firstFailure = new CompletableFuture<>();
      List<CompletableFuture<R>> results = new ArrayList<>();
      for (T input : inputs) {
        CompletableFuture<R> result = new CompletableFuture<>();
        results.add(result);
        threads.execute(
            () -> {
              try {
                result.complete(function.apply(input));
              } catch (IOException | RuntimeException | Error e) {
                firstFailure.completeExceptionally(e);
              }
            });
      }
      CompletableFuture<List<R>> all = Futures.collectResults(results);
      try {
        await(CompletableFuture.anyOf(all, firstFailure));
        return await(all);
      } finally {
        threads.shutdownNow();
      }
    }
  }

  static <T> void runAll(List<T> inputs, IoConsumer<T> consumer) {
    mapAll(inputs, convertConsumer(consumer));
  }

  static <T> void runConcurrently(List<T> inputs, IoConsumer<T> consumer) {
    mapConcurrently(inputs, convertConsumer(consumer));
  }

  private static <T> IoFunction<T, T> convertConsumer(IoConsumer<T> consumer) {
    return input -> {
      consumer.accept(input);
      return input;
    };
  }
}
