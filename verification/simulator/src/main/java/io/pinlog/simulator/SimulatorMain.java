package io.pinlog.simulator;

import io.pinlog.simulator.cluster.Simulation;
import io.pinlog.simulator.imports.ImportSimulation;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Violation;
import io.pinlog.simulator.load.LoadSimulation;
import io.pinlog.simulator.workflow.TransferSimulation;
import io.pinlog.simulator.workflow.WorkflowSimulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code scripts/simulate}. */
@Command(
    name = "scripts/simulate",
    description = "Runs seeded simulations and prints coverage counts.",
    showDefaultValues = true)
public final class SimulatorMain implements Callable<Integer> {

  private record Mode(
      String option, BiFunction<Long, @Nullable Consumer<String>, Coverage> runner) {}

  @Option(names = "--seeds", description = "The number of consecutive seeds.")
  long seedCount = 1;

  @Option(names = "--first-seed", description = "The first seed.")
  long firstSeed = 1;

  @Option(names = "--threads", description = "The number of seeds that run at the same time.")
  int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Option(names = "--max-failures", description = "The number of failed seeds that ends the run.")
  int maxFailureCount = 20;

  @Option(names = "--trace", description = "Prints every fault and status change. Uses one thread.")
  boolean trace;

  @Option(names = "--workflows", description = "Also runs workers, releases and rollouts.")
  boolean workflows;

  @Option(
      names = "--imports",
      description = "Runs importers and a legacy database instead of workers.")
  boolean imports;

  @Option(
      names = "--transfers",
      description = "Runs workers with two applications that exchange money during rollouts.")
  boolean transfers;

  @Option(
      names = "--projectors",
      description = "Runs workers with a projector whose events change during rollouts.")
  boolean projectors;

  @Option(names = "--jobs", description = "Runs workers with schedules and remote effects.")
  boolean jobs;

  @Option(
      names = "--load",
      description = "Runs clients and the leadership policy on a model of CPU time.")
  boolean load;

  @Option(names = "--help", usageHelp = true, description = "Prints this help.")
  boolean help;

  private final Coverage coverage = new Coverage(List.of());
  private final AtomicLong startedCount = new AtomicLong();
  private final AtomicInteger failedCount = new AtomicInteger();
  private long passedCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulatorMain()).execute(arguments));
  }

  @Override
  public Integer call() {
    if (seedCount < 1 || threadCount < 1) {
      System.err.printf(
          "--seeds and --threads must be positive, found %d and %d%n", seedCount, threadCount);
      return 2;
    }
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int i = trace ? 1 : threadCount; i > 0; i--) {
        executor.execute(this::runSeeds);
      }
    }
    coverage.getCounts().forEach((name, count) -> System.out.printf("%-42s %d%n", name, count));
    System.out.printf(
        "%d seeds passed and %d failed in %d s%n",
        passedCount,
        failedCount.get(),
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
    return passedCount == seedCount ? 0 : 1;
  }

  private Mode getMode() {
    if (load) {
      return new Mode(" --load", LoadSimulation::runSeed);
    } else if (imports) {
      return new Mode(" --imports", ImportSimulation::runSeed);
    } else if (transfers) {
      return new Mode(" --transfers", TransferSimulation::runSeed);
    } else if (projectors) {
      return new Mode(" --projectors", TransferSimulation::runProjectorSeed);
    } else if (jobs) {
      return new Mode(" --jobs", TransferSimulation::runJobSeed);
    }
    return workflows
        ? new Mode(" --workflows", WorkflowSimulation::runSeed)
        : new Mode("", Simulation::runSeed);
  }

  private void runSeeds() {
    for (long i = startedCount.getAndIncrement();
        i < seedCount && failedCount.get() < maxFailureCount;
        i = startedCount.getAndIncrement()) {
      try {
        Consumer<String> traceOutput = trace ? System.out::println : null;
        recordSuccess(getMode().runner().apply(firstSeed + i, traceOutput));
      } catch (RuntimeException e) {
        recordFailure(firstSeed + i, e);
      }
    }
  }

  private synchronized void recordSuccess(Coverage seedCoverage) {
    coverage.addCounts(seedCoverage);
    if (++passedCount % 10_000 == 0) {
      System.err.println(passedCount + " seeds passed");
    }
  }

  private synchronized void recordFailure(long seed, RuntimeException failure) {
    failedCount.incrementAndGet();
    System.out.printf(
        "Seed %d failed: %s%nReproduce it with: scripts/simulate --first-seed %d --trace%s%n",
        seed,
        failure instanceof Violation ? failure.getMessage() : failure,
        seed,
        getMode().option());
    if (trace) {
      failure.printStackTrace(System.out);
    }
  }
}
