package io.pinlog.server.monitoring;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.HashMap;
import java.util.Map;

/** The gauge values of one collection, with a bounded number of series for each metric. */
public final class GaugeSamples {
  static final int MAX_LABEL_VALUE_COUNT = 100;

  /** No application, import or projection has this name. */
  private static final String OVERFLOW_LABEL_VALUE = "_other";

  private final Map<String, Map<Labels, Double>> seriesByMetric = new HashMap<>();

  /** Label values beyond the limit share one series, which has the highest of their values. */
  public void addSample(String metricName, String labelName, String labelValue, double value) {
    Map<Labels, Double> series = seriesByMetric.computeIfAbsent(metricName, _ -> new HashMap<>());
    Labels labels = Labels.of(labelName, labelValue);
    if (series.size() >= MAX_LABEL_VALUE_COUNT && !series.containsKey(labels)) {
      labels = Labels.of(labelName, OVERFLOW_LABEL_VALUE);
    }
    series.merge(labels, value, Math::max);
  }

  /** Adds the metrics of {@code other}, whose names must differ from those already added. */
  void addMetrics(GaugeSamples other) {
    seriesByMetric.putAll(other.seriesByMetric);
  }

  MetricSnapshots createSnapshots() {
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    seriesByMetric.forEach(
        (name, series) -> {
          GaugeSnapshot.Builder gauge =
              GaugeSnapshot.builder().name(name).help(MetricDescriptions.getDescription(name));
          series.forEach(
              (labels, value) ->
                  gauge.dataPoint(
                      GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
          snapshots.metricSnapshot(gauge.build());
        });
    return snapshots.build();
  }
}
