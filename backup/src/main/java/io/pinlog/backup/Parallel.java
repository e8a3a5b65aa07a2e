package io.pinlog.backup;

import io.pinlog.client.Futures;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking tasks on a bounded number of threads. A failure interrupts the remaining tasks. */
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
    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      List<Future<R>> results =
          inputs.stream().map(input -> threads.submit(() -> function.apply(input))).toList();
      try {
        return results.stream().map(Futures::await).toList();
      } finally {
        threads.shutdownNow();
      }
    }
  }

  static <T> void runAll(List<T> inputs, IoConsumer<T> consumer) {
    mapAll(
        inputs,
        input -> {
          consumer.accept(input);
          return input;
        });
  }
}
