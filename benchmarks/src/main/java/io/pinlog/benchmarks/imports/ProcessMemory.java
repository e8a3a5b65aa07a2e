package io.pinlog.benchmarks.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pinlog.benchmarks.ScenarioRun;
import io.pinlog.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures the memory of local JVMs. */
final class ProcessMemory {
  private static final Pattern PEAK_RSS_KIB = Pattern.compile("VmHWM:\\s*([0-9]+) kB");
  private static final Pattern HISTOGRAM_TOTAL_BYTES =
      Pattern.compile("Total\\s+[0-9]+\\s+([0-9]+)");

  private record Usage(long peakRssMiB, long liveHeapMiB) {}

  private ProcessMemory() {}

  /** Forces a full collection in each process, so latency must not be measured meanwhile. */
  static void reportMemory(ScenarioRun run, ProcessHandle importer) throws IOException {
    run.putResult("importerMemory", measureUsage(importer));
    LocalCluster cluster = run.localCluster();
    if (cluster != null) {
      run.putResult(
          "storeMemory", measureUsage(cluster.getNode(0).findStoreProcess().orElseThrow()));
      run.putResult(
          "workerMemory", measureUsage(cluster.getNode(0).findWorkerProcess().orElseThrow()));
    }
  }

  private static Usage measureUsage(ProcessHandle process) throws IOException {
    String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
    Process jcmd =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                Long.toString(process.pid()),
                "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    String histogram = new String(jcmd.getInputStream().readAllBytes(), UTF_8);
    return new Usage(
        findNumber(PEAK_RSS_KIB, status) >> 10, findNumber(HISTOGRAM_TOTAL_BYTES, histogram) >> 20);
  }

  private static long findNumber(Pattern pattern, String text) throws IOException {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.find()) {
      throw new IOException("Expected %s, found %.500s".formatted(pattern, text));
    }
    return Long.parseLong(matcher.group(1));
  }
}
