package io.pinlog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CachingCollectorTest {
  private static final Duration ONE_HOUR = Duration.ofHours(1);
  private static final String FAILURE_SAMPLE = "pinlog_collector_success{collector=\"source\"} 0.0";

  private final AtomicInteger runCount = new AtomicInteger();

  @Test
  void labelValuesBeyondTheLimitShareOneSeriesWithTheirMaximum() {
    PrometheusMeterRegistry registry =
        createRegistry(
            ONE_HOUR,
            samples ->
                IntStream.range(0, 1000)
                    .forEach(index -> samples.addSample("lag", "name", "n" + index, 1000 - index)));

    assertThat(registry.scrape().lines().filter(line -> line.startsWith("lag{")))
        .hasSize(GaugeSamples.MAX_LABEL_VALUE_COUNT + 1)
        .contains("lag{name=\"n0\"} 1000.0", "lag{name=\"_other\"} 900.0");
  }

  @Test
  void scrapesWithinTheCacheDurationShareOneRun() {
    PrometheusMeterRegistry registry =
        createRegistry(
            ONE_HOUR,
            samples -> samples.addSample("runs", "name", "a", runCount.incrementAndGet()));

    assertThat(registry.scrape()).contains("runs{name=\"a\"} 1.0").isEqualTo(registry.scrape());
  }

  @Test
  void failedSourceExportsNoPartialSamples() {
    PrometheusMeterRegistry registry =
        createRegistry(
            ONE_HOUR,
            samples -> {
              samples.addSample("partial", "name", "a", 1);
              throw new IllegalStateException("The partition is unavailable");
            });

    assertThat(registry.scrape()).contains(FAILURE_SAMPLE).doesNotContain("partial");
  }

  @Test
  void blockedSourceTimesOutAndIsNotStartedAgain() {
    CompletableFuture<Boolean> response = new CompletableFuture<>();
    PrometheusMeterRegistry registry =
        createRegistry(
            Duration.ofMillis(20),
            _ -> {
              runCount.incrementAndGet();
              response.join();
            });

    for (int index = 0; index < 5; index++) {
      assertThat(registry.scrape()).contains(FAILURE_SAMPLE);
    }
    assertThat(runCount).hasValueLessThanOrEqualTo(1);
    response.complete(true);
  }

  /** {@code duration} is both the timeout and the cache duration. */
  private static PrometheusMeterRegistry createRegistry(
      Duration duration, Consumer<GaugeSamples> source) {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    registry
        .getPrometheusRegistry()
        .register(new CachingCollector(Map.of("source", source), duration, duration));
    return registry;
  }
}
