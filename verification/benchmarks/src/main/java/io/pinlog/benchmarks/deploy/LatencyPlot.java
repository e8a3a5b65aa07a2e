package io.pinlog.benchmarks.deploy;

import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import java.util.ArrayList;
import java.util.Formatter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Samples latency by interval of acknowledgement, and plots it on a logarithmic axis as SVG. */
public final class LatencyPlot implements AutoCloseable {
  private static final int INTERVAL_MS = 250;
  private static final int PLOT_WIDTH = 800;
  private static final int PLOT_HEIGHT = 300;

  /** The latency of one interval. */
  public record Sample(double endSeconds, LatencySummary latency) {}

  private final LoadGenerator load;
  private final long startNanos = System.nanoTime();
  private final List<Sample> samples = new ArrayList<>();
  private final Map<String, Double> phaseStarts = new LinkedHashMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private LoadGenerator.Measurement measurement;

  LatencyPlot(LoadGenerator load) {
    this.load = load;
    measurement = load.startMeasurement();
    var _ =
        timer.scheduleWithFixedDelay(
            this::addSample, INTERVAL_MS, INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  synchronized void markPhase(String name) {
    phaseStarts.put(name, getElapsedSeconds());
  }

  synchronized String formatSvg(String title) {
    addSample();
    return formatSvg(title, samples, phaseStarts, getElapsedSeconds());
  }

  /** Times are in seconds from the start of the plot. */
  public static String formatSvg(
      String title, List<Sample> samples, Map<String, Double> phaseStarts, double seconds) {
    double maxMs = samples.stream().mapToDouble(sample -> sample.latency().maxMs()).max().orElse(1);
    int decadeCount = Math.max(3, (int) Math.ceil(Math.log10(maxMs)));
    Formatter svg = new Formatter(Locale.ROOT);
    svg.format(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='-80 -70 %d %d'",
        PLOT_WIDTH + 160, PLOT_HEIGHT + 100);
    svg.format(" font-family='sans-serif' font-size='12'>%n");
    svg.format("<rect x='-80' y='-70' width='100%%' height='100%%' fill='white'/>%n");
    svg.format("<text y='-50' font-size='15'>%s</text>%n", title);
    for (int decade = 0; decade <= decadeCount; decade++) {
      int y = PLOT_HEIGHT - PLOT_HEIGHT * decade / decadeCount;
      svg.format("<path d='M0 %dH%d' stroke='#ddd'/>%n", y, PLOT_WIDTH);
      svg.format(
          "<text x='-6' y='%d' text-anchor='end'>%,.0f ms</text>%n", y + 4, Math.pow(10, decade));
    }
    for (int tick = 0; tick <= seconds; tick += 5 * (int) Math.ceil(seconds / 50)) {
      svg.format(
          "<text x='%.0f' y='%d' text-anchor='middle'>%d s</text>%n",
          PLOT_WIDTH * tick / seconds, PLOT_HEIGHT + 18, tick);
    }
    int phaseIndex = 0;
    for (Map.Entry<String, Double> phase : phaseStarts.entrySet()) {
      double x = PLOT_WIDTH * phase.getValue() / seconds;
      // Alternating heights keep the labels of a short phase and its successor apart.
      int y = phaseIndex++ % 2 == 0 ? -22 : -6;
      svg.format(
          "<path d='M%.0f %dV%d' stroke='#888' stroke-dasharray='3'/>%n", x, y - 10, PLOT_HEIGHT);
      svg.format("<text x='%.0f' y='%d'>%s</text>%n", x + 4, y, phase.getKey());
    }
    for (Series series : Series.values()) {
      svg.format(
          "<text x='%d' y='%d' fill='%s'>%s</text>%n",
          PLOT_WIDTH + 10, series.labelY, series.color, series.name().toLowerCase(Locale.ROOT));
      svg.format("<polyline fill='none' stroke='%s' points='", series.color);
      for (Sample sample : samples) {
        double height =
            Math.log10(Math.max(1, series.getLatencyMs(sample.latency()))) / decadeCount;
        svg.format(
            "%.0f,%.0f ", PLOT_WIDTH * sample.endSeconds() / seconds, PLOT_HEIGHT * (1 - height));
      }
      svg.format("'/>%n");
    }
    return svg.format("</svg>%n").toString();
  }

  @Override
  public void close() {
    timer.close();
  }

  /** The intervals overlap, so that no acknowledgement falls between two of them. */
  private synchronized void addSample() {
    LoadGenerator.Measurement previous = measurement;
    measurement = load.startMeasurement();
    LatencySummary latency = previous.finish();
    if (latency.count() > 0) {
      samples.add(new Sample(getElapsedSeconds(), latency));
    }
  }

  private double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private enum Series {
    MAX("#d55e00", 12),
    P99("#0072b2", 30),
    P50("#009e73", 48);

    final String color;
    final int labelY;

    Series(String color, int labelY) {
      this.color = color;
      this.labelY = labelY;
    }

    double getLatencyMs(LatencySummary latency) {
      return switch (this) {
        case MAX -> latency.maxMs();
        case P99 -> latency.p99Ms();
        case P50 -> latency.p50Ms();
      };
    }
  }
}
