package io.pinlog.benchmarks.system;

import com.google.common.collect.Lists;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Divides the cores of this process's affinity mask between the servers and this process. */
public final class CpuAffinity {
  private static final Logger LOG = LoggerFactory.getLogger(CpuAffinity.class);

  private CpuAffinity() {}

  /**
   * Moves this process off its first {@code serverCoreCount} cores, and returns the command prefix
   * that runs a server on them. If no core would remain, all are shared. Call it only once.
   */
  public static List<String> reserveServerCores(int serverCoreCount) {
    return reserveServerCores(1, serverCoreCount).getFirst();
  }

  /** Like {@link #reserveServerCores(int)}, with separate cores and a prefix for each server. */
  public static List<List<String>> reserveServerCores(int serverCount, int coresPerServer) {
    int serverCoreCount = serverCount * coresPerServer;
    String hexMask =
        ProcessUsage.findField(ProcessHandle.current(), "status", "Cpus_allowed").orElseThrow();
    BigInteger mask = new BigInteger(hexMask.replace(",", ""), 16);
    List<String> cores =
        IntStream.range(0, mask.bitLength())
            .filter(mask::testBit)
            .mapToObj(Integer::toString)
            .toList();
    if (serverCoreCount >= cores.size()) {
      LOG.warn("The servers and the load generator share all {} cores", cores.size());
      return Collections.nCopies(serverCount, List.of());
    }
    Commands.runCommand(
        List.of(
            "taskset",
            "--all-tasks",
            "--pid",
            "--cpu-list",
            String.join(",", cores.subList(serverCoreCount, cores.size())),
            Long.toString(ProcessHandle.current().pid())));
    return Lists.partition(cores.subList(0, serverCoreCount), coresPerServer).stream()
        .map(serverCores -> List.of("taskset", "--cpu-list", String.join(",", serverCores)))
        .toList();
  }
}
