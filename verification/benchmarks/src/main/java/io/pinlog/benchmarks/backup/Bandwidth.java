package io.pinlog.benchmarks.backup;

import static io.pinlog.client.Futures.await;

import io.pinlog.benchmarks.system.DataFiles;
import io.pinlog.objectstore.ObjectStore;
import io.pinlog.objectstore.ObjectStores;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** What a directory or a bucket transfers, durably and uncached, with nothing else to compute. */
record Bandwidth(double writeMbPerSecond, double readMbPerSecond) {
  private static final int OBJECT_BYTES = 8 << 20;
  private static final int THREAD_COUNT = 16;
  private static final String PREFIX = "bandwidth/object-";

  static Bandwidth measureStore(String url, long sizeBytes) throws IOException {
    ObjectStore store = ObjectStores.openStore(url, System.getenv());
    byte[] content = new byte[OBJECT_BYTES];
    ThreadLocalRandom.current().nextBytes(content);
    int objectCount = Math.clamp(sizeBytes / OBJECT_BYTES, THREAD_COUNT, 512);
    double writeRate =
        measureRate(
            objectCount,
            index ->
                () -> {
                  store.putObject(PREFIX + index, content);
                  return true;
                });
    ObjectStores.findDirectory(url).ifPresent(DataFiles::evictPages);
    double readRate =
        measureRate(objectCount, index -> () -> store.findObject(PREFIX + index).isPresent());
    store.deleteObjects(PREFIX);
    return new Bandwidth(writeRate, readRate);
  }

  private static double measureRate(int objectCount, IntFunction<Callable<Boolean>> transfer) {
    long startNanos = System.nanoTime();
    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      IntStream.range(0, objectCount)
          .mapToObj(index -> threads.submit(transfer.apply(index)))
          .toList()
          .forEach(result -> await(result));
    }
    return 1e3 * objectCount * OBJECT_BYTES / (System.nanoTime() - startNanos);
  }
}
