package io.pinlog.benchmarks.throughput;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Combines the numeric results of repeated runs. */
final class RunSummary {
  private final Map<String, List<Double>> valuesByName = new LinkedHashMap<>();

  void addRun(Map<String, Object> results) {
    results.forEach(
        (name, value) ->
            valuesByName
                .computeIfAbsent(name, _ -> new ArrayList<>())
                .add(((Number) value).doubleValue()));
  }

  /**
   * Adds each figure's median, which is the worse middle value of an even count. After several
   * runs, also adds {@code runs} with all values in run order, and {@code worst}.
   */
  void putResults(Map<String, Object> results) {
    Map<String, Object> runs = new LinkedHashMap<>();
    Map<String, Object> worst = new LinkedHashMap<>();
    Map<String, Object> medians = new LinkedHashMap<>();
    valuesByName.forEach(
        (name, values) -> {
          List<Double> ascending = values.stream().sorted().toList();
          List<Double> bestFirst = isHigherBetter(name) ? ascending.reversed() : ascending;
          medians.put(name, roundValue(bestFirst.get(values.size() / 2)));
          if (values.size() > 1) {
            runs.put(name, values.stream().map(RunSummary::roundValue).toList());
            worst.put(name, roundValue(bestFirst.getLast()));
          }
        });
    results.putAll(medians);
    if (!runs.isEmpty()) {
      results.put("worst", worst);
      results.put("runs", runs);
    }
  }

  private static boolean isHigherBetter(String name) {
    return name.endsWith("PerSecond") || name.endsWith("RateRatio");
  }

  private static Number roundValue(double value) {
    if (value == Math.rint(value)) {
      return Math.round(value);
    }
    return Math.round(value * 1e3) / 1e3;
  }
}
