package io.pinlog.simulator.workflow;

import io.pinlog.simulator.Coverage;
import io.pinlog.simulator.Scheduler;
import io.pinlog.simulator.Violation;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run: requests and rollouts under faults, then recovery, then a check of every replica. */
public final class WorkflowSimulation {
  private static final int USER_COUNT = 4;
  private static final int OPERATOR_COUNT = 2;
  private static final long RECOVERY_TIMEOUT_MILLIS = 60_000;

  private WorkflowSimulation() {}

  /**
   * Runs the simulation that {@code seed} determines, on the current platform thread.
   *
   * @throws Violation if an invariant does not hold
   */
  public static Coverage runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    Scheduler scheduler = new Scheduler(seed, traceOutput);
    WorkflowCluster cluster = new WorkflowCluster(scheduler);
    ProcessThreads clients = new ProcessThreads(scheduler, () -> 0);
    Supplier<RequestRouter> routers =
        () -> new RequestRouter(cluster, clients, RequestRouter.EXTERNAL_NODE_ID);
    for (int index = 0; index < USER_COUNT; index++) {
      clients.startThread(new WalletUser(cluster, routers.get(), "user" + index)::sendRequests);
    }
    clients.startThread(new WalletUser(cluster, routers.get(), "reader")::sendQueries);
    for (int index = 0; index < OPERATOR_COUNT; index++) {
      clients.startThread(
          new ReleaseOperator(cluster, routers.get(), "operator" + index)::runOperations);
    }

    waitUntil(scheduler, cluster.store::haveFaultsEnded, () -> "the faults have not ended");
    scheduler.writeTrace(() -> "all faults have ended");
    waitUntil(
        scheduler,
        clients::haveTerminated,
        () -> "clients are waiting:" + clients.describeThreads());
    waitUntil(
        scheduler,
        () -> cluster.application.findUnfinishedWork().isEmpty(),
        () -> cluster.application.findUnfinishedWork().orElseThrow());

    cluster.stopWorkers();
    for (WorkerProcess worker : cluster.startedWorkers) {
      waitUntil(
          scheduler,
          worker.threads::haveTerminated,
          () -> "a closed worker has threads:" + worker.threads.describeThreads());
    }
    cluster.store.checkConvergence();
    cluster.store.addFaultCounts(cluster.coverage);
    return cluster.coverage;
  }

  private static void waitUntil(
      Scheduler scheduler, BooleanSupplier condition, Supplier<String> failureDescription) {
    long deadlineMillis = scheduler.getTimeMillis() + RECOVERY_TIMEOUT_MILLIS;
    while (!condition.getAsBoolean()) {
      if (scheduler.getTimeMillis() >= deadlineMillis) {
        throw new Violation(WorkflowInvariant.LIVENESS, failureDescription.get());
      }
      scheduler.runFor(100);
    }
  }
}
