package io.pinlog.benchmarks.scenario;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.load.CounterWorkload;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.Violations;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a scenario runs against, and where it puts its findings.
 *
 * @param localCluster null with {@code --address}
 * @param keyPrefix unique to this run, so that its streams are new on any cluster
 * @param results the fields of the final JSON object
 */
public record ScenarioRun(
    PinlogClient client,
    String addresses,
    @Nullable LocalCluster localCluster,
    Path directory,
    long seed,
    String keyPrefix,
    Violations violations,
    Map<String, Object> results) {
  private static final long MAX_STEP_MS = 2_000;

  public LoadGenerator createCounterLoad(int streamCount) {
    return new LoadGenerator(
        new CounterWorkload(client, keyPrefix, streamCount, seed), seed, violations);
  }

  /** Returns the running local stores. Each worker is its store's child. */
  public List<ProcessHandle> listStoreProcesses() {
    return localCluster == null
        ? List.of()
        : localCluster.getNodes().stream()
            .flatMap(node -> node.findStoreProcess().stream())
            .toList();
  }

  public LocalCluster requireLocalCluster() {
    if (localCluster == null) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "This scenario starts and stops nodes, so it cannot use --address");
    }
    return localCluster;
  }

  public ScenarioRun withClient(PinlogClient otherClient) {
    return new ScenarioRun(
        otherClient, addresses, localCluster, directory, seed, keyPrefix, violations, results);
  }

  /** Adds a violation if {@code maxMs}, the worst step of {@code phase}, is above the limit. */
  public void checkStepLimit(String phase, double maxMs) {
    if (maxMs > MAX_STEP_MS) {
      violations.addViolation(
          Violations.Kind.LATE,
          "%s: expected steps of at most %d ms, found %d ms"
              .formatted(phase, MAX_STEP_MS, (long) Math.ceil(maxMs)));
    }
  }

  public void putResult(String name, Object value) {
    results.put(name, value instanceof Double number ? Math.round(number * 1e3) / 1e3 : value);
  }
}
