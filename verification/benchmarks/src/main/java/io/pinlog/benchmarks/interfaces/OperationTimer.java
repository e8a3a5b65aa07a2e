package io.pinlog.benchmarks.interfaces;

import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.local.load.Violations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times the operations of one interface, and checks every result. */
final class OperationTimer {
  private static final Logger LOG = LoggerFactory.getLogger(OperationTimer.class);
  private static final int MIN_CALL_COUNT = 3;
  private static final int CALLER_COUNT = 64;

  /** A call that returns whether its result was right. */
  interface Operation {
    boolean runCall(int callIndex) throws Exception;
  }

  private final String interfaceName;
  private final Duration duration;
  private final Violations violations;
  private final Map<String, Object> results = new LinkedHashMap<>();

  OperationTimer(String interfaceName, Duration duration, ScenarioRun run) {
    this.interfaceName = interfaceName;
    this.duration = duration;
    this.violations = run.violations();
    run.putResult(interfaceName, results);
  }

  /** Makes one call at a time, and reports the median of the second half of the calls. */
  void measureLatency(String name, Operation operation) throws Exception {
    List<Long> samples = repeatCalls(name, operation);
    List<Long> sorted =
        samples.stream()
            .skip(Math.min(samples.size() / 2, samples.size() - MIN_CALL_COUNT))
            .sorted()
            .toList();
    putResult(name + "Ms", Math.round(sorted.get(sorted.size() / 2) / 1e4) / 1e2);
  }

  /** Calls concurrently. {@code operations} receives the index of each caller. */
  void measureThroughput(String name, IntFunction<Operation> operations) throws Exception {
    List<Callable<Integer>> callers =
        IntStream.range(0, CALLER_COUNT)
            .<Callable<Integer>>mapToObj(
                index -> () -> repeatCalls(name, operations.apply(index)).size())
            .toList();
    long callCount = 0;
    long startNanos = System.nanoTime();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Integer> count : threads.invokeAll(callers)) {
        callCount += count.get();
      }
    }
    putResult(name + "PerSecond", Math.round(callCount * 1e9 / (System.nanoTime() - startNanos)));
  }

  private List<Long> repeatCalls(String name, Operation operation) throws Exception {
    List<Long> sampleNanos = new ArrayList<>();
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    while (sampleNanos.size() < MIN_CALL_COUNT || deadlineNanos - System.nanoTime() > 0) {
      long startNanos = System.nanoTime();
      if (!operation.runCall(sampleNanos.size())) {
        violations.addViolation(
            Violations.Kind.WRONG_STATE,
            "%s, %s: call %d returned a wrong result"
                .formatted(interfaceName, name, sampleNanos.size()));
      }
      sampleNanos.add(System.nanoTime() - startNanos);
    }
    return sampleNanos;
  }

  private void putResult(String name, Object value) {
    LOG.info("{} {}: {}", interfaceName, name, value);
    results.put(name, value);
  }
}
