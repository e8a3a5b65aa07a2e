package io.pinlog.worker.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.engine.Release;
import io.pinlog.testkit.ReleaseCompiler;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

class ReleaseCacheTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      record Start() {}
      @Workflow(type = "sample", version = VERSION, startsOn = Start.class)
      class Sample implements Logic<String, Start> {
        public String applyEvent(String state, Start start, Context context) { return ""; }
      }
      """;

  @Test
  void downloadsLargeJarsOneAtATimeWithoutDelayingASmallOne() {
    byte[] jar = ReleaseCompiler.compileRelease(SOURCE.replace("VERSION", "1"));
    ByteString smallId = Hashes.computeSha256(jar);
    AtomicInteger sizeCount = new AtomicInteger();
    AtomicInteger largeDownloadCount = new AtomicInteger();
    CompletableFuture<byte[]> largeJar = new CompletableFuture<>();
    JarSource source =
        new JarSource() {
          @Override
          public CompletableFuture<byte[]> downloadJar(ByteString id) {
            if (id.equals(smallId)) {
              return CompletableFuture.completedFuture(jar);
            }
            largeDownloadCount.incrementAndGet();
            return largeJar;
          }

          @Override
          public CompletableFuture<Long> fetchSize(ByteString id) {
            sizeCount.incrementAndGet();
            return CompletableFuture.completedFuture(id.equals(smallId) ? jar.length : 128L << 20);
          }
        };
    WorkerEnvironment environment = new SystemEnvironment();
    try (LogicWatchdog watchdog = new LogicWatchdog(Duration.ofMinutes(1), environment);
        ReleaseCache cache = new ReleaseCache(source, watchdog, environment, 300 << 20)) {
      var loads =
          IntStream.range(0, 16)
              .mapToObj(index -> ByteString.copyFromUtf8("large" + index))
              .map(
                  id ->
                      CompletableFuture.runAsync(
                          () -> cache.getRelease(id), Thread::startVirtualThread))
              .toList();
      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> sizeCount.get() == 16 && largeDownloadCount.get() > 0);

      assertThat(cache.getRelease(smallId).getId()).isEqualTo(smallId);
      assertThat(largeDownloadCount).hasValue(1);
      largeJar.complete(jar);
      loads.forEach(CompletableFuture::join);
    }
  }

  @Test
  void evictsAboveItsLimitAndNeverLoadsAReleaseThatIsStillInUse() throws Exception {
    Map<ByteString, byte[]> jars =
        IntStream.rangeClosed(1, 6)
            .mapToObj(
                version ->
                    ReleaseCompiler.compileRelease(
                        SOURCE.replace("VERSION", String.valueOf(version))))
            .collect(Collectors.toMap(Hashes::computeSha256, jar -> jar));
    WorkerEnvironment environment = new SystemEnvironment();
    try (LogicWatchdog watchdog = new LogicWatchdog(Duration.ofMinutes(1), environment);
        ReleaseCache cache =
            new ReleaseCache(
                id -> CompletableFuture.completedFuture(jars.get(id)),
                watchdog,
                environment,
                500 << 10)) {
      CompletableFuture<ByteString> eviction = new CompletableFuture<>();
      cache.setEvictionListener(eviction::complete);
      Map<ByteString, Release> loaded =
          jars.keySet().stream().collect(Collectors.toMap(id -> id, cache::getRelease));

      ByteString evictedId = eviction.get(1, TimeUnit.MINUTES);
      assertThat(cache.getRelease(evictedId)).isSameAs(loaded.get(evictedId));
    }
  }

  /** The proportions of 1,040 releases of 400 KB in the cache of a worker with a heap of 1 GiB. */
  @Test
  void holdsMoreJarBytesThanItsHeapLimit() {
    Map<String, byte[]> entries = ReleaseCompiler.compileClasses(SOURCE.replace("VERSION", "1"));
    Map<ByteString, byte[]> jars = new HashMap<>();
    Random random = new Random(1);
    for (int index = 0; index < 26; index++) {
      byte[] data = new byte[400_000];
      random.nextBytes(data);
      entries.put("data", data);
      byte[] jar = ReleaseCompiler.createJar(entries);
      jars.put(Hashes.computeSha256(jar), jar);
    }
    WorkerEnvironment environment = new SystemEnvironment();
    try (LogicWatchdog watchdog = new LogicWatchdog(Duration.ofMinutes(1), environment);
        ReleaseCache cache =
            new ReleaseCache(
                id -> CompletableFuture.completedFuture(jars.get(id)),
                watchdog,
                environment,
                (1L << 30) / 3 / 40)) {
      jars.keySet().forEach(cache::getRelease);

      assertThat(jars.keySet()).allMatch(cache::isLoaded);
      assertThat(cache.hasSpareCapacity()).isTrue();
    }
  }
}
