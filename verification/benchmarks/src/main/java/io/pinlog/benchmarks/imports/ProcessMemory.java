package io.pinlog.benchmarks.imports;

import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.system.ProcessUsage;
import io.pinlog.local.cluster.LocalCluster;

/** Measures the memory of local JVMs. */
final class ProcessMemory {
  private record Usage(long peakRssMiB, long liveHeapMiB) {}

  private ProcessMemory() {}

  /** Forces a full collection in each process, so latency must not be measured meanwhile. */
  static void reportMemory(ScenarioRun run, ProcessHandle importer) {
    run.putResult("importerMemory", measureUsage(importer));
    LocalCluster cluster = run.localCluster();
    if (cluster != null) {
      run.putResult(
          "storeMemory", measureUsage(cluster.getNode(0).findStoreProcess().orElseThrow()));
      run.putResult(
          "workerMemory", measureUsage(cluster.getNode(0).findWorkerProcess().orElseThrow()));
    }
  }

  private static Usage measureUsage(ProcessHandle process) {
    long peakRssKib =
        Long.parseLong(ProcessUsage.findField(process, "status", "VmHWM").orElseThrow());
    return new Usage(peakRssKib >> 10, ProcessUsage.measureLiveHeapBytes(process) >> 20);
  }
}
