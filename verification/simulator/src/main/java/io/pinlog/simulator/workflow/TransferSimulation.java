package io.pinlog.simulator.workflow;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Request;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.kernel.Violation;
import io.pinlog.transfers.ClusterWorkload;
import io.pinlog.transfers.JobInvariant;
import io.pinlog.transfers.JobWorkload;
import io.pinlog.transfers.ProjectorPath;
import io.pinlog.transfers.ProjectorWorkload;
import io.pinlog.transfers.TransferEnvironment;
import io.pinlog.transfers.TransferInvariant;
import io.pinlog.transfers.TransferPath;
import io.pinlog.transfers.TransferWorkload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of the {@link TransferWorkload} on the simulated cluster. */
public final class TransferSimulation {
  /** Exceeds the workload's own timeouts, whose violations name the unfinished work. */
  private static final long TIMEOUT_MS = 1_000_000;

  /** Faults can delay the first deploys until they end. */
  private static final long MIN_LOAD_MS = 15_000;

  /** A request that timed out can still arrive this long after the faults, and add a record. */
  private static final long DELAYED_REQUEST_MS = 7_000;

  private TransferSimulation() {}

  /**
   * Runs the simulation that {@code seed} determines, on the current platform thread.
   *
   * @throws Violation if an invariant does not hold
   */
  public static Coverage runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    Coverage coverage =
        new Coverage(
            Stream.<Enum<?>>concat(
                    Stream.of(TransferInvariant.values()), Stream.of(TransferPath.values()))
                .toList());
    return runWorkload(
        new Scheduler(seed, traceOutput),
        coverage,
        (environment, executor) ->
            new TransferWorkload(environment, TransferModel.RELEASES, executor));
  }

  /** Like {@link #runSeed}, with the {@link ProjectorWorkload}. */
  public static Coverage runProjectorSeed(long seed, @Nullable Consumer<String> traceOutput) {
    Coverage coverage = new Coverage(List.<Enum<?>>of(ProjectorPath.values()));
    return runWorkload(
        new Scheduler(seed, traceOutput),
        coverage,
        (environment, executor) ->
            new ProjectorWorkload(
                environment, TransferModel.RELEASES, executor, coverage::incrementCount));
  }

  /** Like {@link #runSeed}, with the {@link JobWorkload}. */
  public static Coverage runJobSeed(long seed, @Nullable Consumer<String> traceOutput) {
    Coverage coverage = new Coverage(List.<Enum<?>>of(JobInvariant.values()));
    return runWorkload(
        new Scheduler(seed, traceOutput),
        coverage,
        (environment, executor) ->
            new JobWorkload(
                environment,
                TransferModel.RELEASES,
                executor,
                (invariant, condition, description) ->
                    checkInvariant(coverage, invariant, condition, description)));
  }

  private static void checkInvariant(
      Coverage coverage, Enum<?> invariant, boolean condition, Supplier<String> description) {
    if (!condition) {
      throw new Violation(invariant, description.get().replaceAll("\\s+", " "));
    }
    coverage.incrementCount(invariant);
  }

  private static Coverage runWorkload(
      Scheduler scheduler,
      Coverage coverage,
      BiFunction<TransferEnvironment, RequestExecutor, ClusterWorkload> workloadFactory) {
    WorkflowCluster cluster =
        new WorkflowCluster(scheduler, coverage, new TransferModel(scheduler));
    ProcessThreads threads = new ProcessThreads(scheduler, () -> 0);
    RequestRouter router = new RequestRouter(cluster, threads, RequestRouter.EXTERNAL_NODE_ID);
    Map<String, String> seededIds = new HashMap<>();
    ClusterWorkload workload =
        workloadFactory.apply(
            new Environment(cluster),
            request -> router.execute(seedRequest(request, seededIds, scheduler)));
    threads.startThread(
        () -> {
          workload.deployApplications();
          workload
              .listClients()
              .forEach(client -> threads.startThread(() -> runClient(cluster, client)));
        });
    cluster.waitUntil(cluster.store::haveFaultsEnded, () -> "the faults have not ended");
    scheduler.writeTrace(() -> "all faults have ended");
    scheduler.runFor(DELAYED_REQUEST_MS);
    awaitThreads(cluster, threads);
    threads.startThread(workload::finishRun);
    awaitThreads(cluster, threads);
    if (workload instanceof TransferWorkload transfers) {
      threads.startThread(transfers::checkRollbackAfterMigration);
      awaitThreads(cluster, threads);
    }
    cluster.finishRun();
    return coverage;
  }

  private static void runClient(WorkflowCluster cluster, TransferWorkload.Client client) {
    long maxDelayMs = client.intervalMs() * cluster.scheduler.random.nextInt(1, 4);
    long minEndMs = cluster.scheduler.getTimeMillis() + MIN_LOAD_MS;
    while (cluster.isInFaultPhase() || cluster.scheduler.getTimeMillis() < minEndMs) {
      cluster.sleepFor(1 + cluster.scheduler.random.nextLong(maxDelayMs));
      client.action().accept(cluster.scheduler.random);
    }
  }

  private static void awaitThreads(WorkflowCluster cluster, ProcessThreads threads) {
    cluster.waitUntil(
        threads::haveTerminated,
        TIMEOUT_MS,
        () -> "clients are waiting:" + threads.describeThreads());
  }

  /** ProjectionClient draws the ID of a rebuild from the JVM's random source. */
  private static Request seedRequest(
      Request request, Map<String, String> seededIds, Scheduler scheduler) {
    if (!request.getDeploy().getRollout().hasChangeBuild()) {
      return request;
    }
    Request.Builder seeded = request.toBuilder();
    seeded
        .getDeployBuilder()
        .getRolloutBuilder()
        .setRequestId(
            seededIds.computeIfAbsent(
                request.getDeploy().getRollout().getRequestId(),
                _ -> Long.toHexString(scheduler.random.nextLong())));
    return seeded.build();
  }

  private record Environment(WorkflowCluster cluster) implements TransferEnvironment {
    @Override
    public long getTimeMillis() {
      return cluster.scheduler.getTimeMillis();
    }

    @Override
    public void sleepFor(long durationMs) {
      cluster.sleepFor(durationMs);
    }

    @Override
    public void checkCondition(
        TransferInvariant invariant, boolean condition, Supplier<String> description) {
      checkInvariant(cluster.coverage, invariant, condition, description);
    }

    @Override
    public void countPath(TransferPath path) {
      cluster.coverage.incrementCount(path);
    }

    @Override
    public void writeTrace(Supplier<String> line) {
      cluster.scheduler.writeTrace(line);
    }
  }
}
