package io.pinlog.server.monitoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Suppliers;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs blocking sources of samples in parallel during a scrape. A source that fails or exceeds the
 * timeout contributes no samples, so that a scrape succeeds during an outage and has no partial
 * sum.
 */
final class CachingCollector implements MultiCollector {
  private static final Logger LOG = LoggerFactory.getLogger(CachingCollector.class);

  private final Map<String, Consumer<GaugeSamples>> sources;
  private final Duration timeout;
  private final Supplier<MetricSnapshots> cache;

  /** At most one run of a source is in progress. Guarded by the lock of {@code cache}. */
  private final Map<String, CompletableFuture<GaugeSamples>> lastRuns = new HashMap<>();

  CachingCollector(
      Map<String, Consumer<GaugeSamples>> sources, Duration timeout, Duration cacheDuration) {
    this.sources = Map.copyOf(sources);
    this.timeout = timeout;
    cache = Suppliers.memoizeWithExpiration(this::runSources, cacheDuration);
  }

  @Override
  public MetricSnapshots collect() {
    return cache.get();
  }

  private MetricSnapshots runSources() {
    Map<String, CompletableFuture<GaugeSamples>> results = new HashMap<>();
    sources.forEach(
        (name, source) -> {
          CompletableFuture<GaugeSamples> run =
              lastRuns.compute(
                  name, (_, last) -> last == null || last.isDone() ? startSource(source) : last);
          results.put(name, run.copy().orTimeout(timeout.toMillis(), MILLISECONDS));
        });
    GaugeSamples samples = new GaugeSamples();
    results.forEach(
        (name, result) -> {
          try {
            samples.addMetrics(result.join());
          } catch (CompletionException e) {
            LOG.warn("Cannot collect the metrics of {}: {}", name, e.getMessage());
          }
          samples.addSample(
              "pinlog_collector_success",
              "collector",
              name,
              result.isCompletedExceptionally() ? 0 : 1);
        });
    return samples.createSnapshots();
  }

  private static CompletableFuture<GaugeSamples> startSource(Consumer<GaugeSamples> source) {
    return CompletableFuture.supplyAsync(
        () -> {
          GaugeSamples samples = new GaugeSamples();
          source.accept(samples);
          return samples;
        },
        Thread::startVirtualThread);
  }
}
