package io.pinlog.benchmarks.imports;

import com.google.common.collect.Maps;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.system.ProcessUsage;
import io.pinlog.benchmarks.system.Profiler;
import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Measures each process's CPU time during one phase of an import, other load included. */
final class PhaseCost {
  private final ScenarioRun run;
  private final String phaseName;
  private final Profiler profiler;
  private final Map<String, List<ProcessHandle>> processTrees = new LinkedHashMap<>();
  private final Map<String, ProcessHandle> profiledProcesses = new LinkedHashMap<>();
  private final Map<String, Long> initialCpuMicros;

  /** Starts the measurement. {@code source} is null for a change log. */
  PhaseCost(
      ScenarioRun run,
      String phaseName,
      Profiler profiler,
      @Nullable LocalPostgres source,
      ProcessHandle importer)
      throws IOException {
    this.run = run;
    this.phaseName = phaseName;
    this.profiler = profiler;
    processTrees.put("nodes", run.listStoreProcesses());
    processTrees.put("importer", List.of(importer));
    if (source != null) {
      processTrees.put("source", List.of(source.getPostmaster()));
    }
    profiledProcesses.put(phaseName + "-importer", importer);
    Profiler.nameProcesses(run.listStoreProcesses())
        .forEach((name, process) -> profiledProcesses.put(phaseName + "-" + name, process));
    profiler.startProfiles(profiledProcesses);
    initialCpuMicros =
        Map.copyOf(
            Maps.transformValues(
                processTrees, trees -> ProcessUsage.measureTrees(trees).cpuMicros()));
  }

  /** Reports the microseconds for each of the phase's {@code itemCount} rows or changes. */
  void reportCost(long itemCount) {
    Map<String, Double> costs = new LinkedHashMap<>();
    processTrees.forEach(
        (name, trees) -> {
          long cpuMicros =
              ProcessUsage.measureTrees(trees).cpuMicros()
                  - initialCpuMicros.getOrDefault(name, 0L);
          costs.put(name, Math.round(10.0 * cpuMicros / itemCount) / 10.0);
        });
    profiler.stopProfiles(profiledProcesses);
    run.putResult(phaseName + "CpuMicros", costs);
  }
}
