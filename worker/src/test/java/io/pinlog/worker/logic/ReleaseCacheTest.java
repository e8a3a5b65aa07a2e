package io.pinlog.worker.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.engine.Release;
import io.pinlog.testkit.ReleaseCompiler;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
}
