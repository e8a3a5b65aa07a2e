package io.pinlog.simulator.workflow;

import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.kernel.Violation;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run: requests and rollouts under faults, then recovery, then a check of every replica. */
public final class WorkflowSimulation {
  private static final int USER_COUNT = 4;
  private static final int OPERATOR_COUNT = 2;

  private WorkflowSimulation() {}

  /**
   * Runs the simulation that {@code seed} determines, on the current platform thread.
   *
   * @throws Violation if an invariant does not hold
   */
  public static Coverage runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    Scheduler scheduler = new Scheduler(seed, traceOutput);
    Coverage coverage = new Coverage(List.of(WorkflowPath.values()));
    WalletModel model = new WalletModel(scheduler, coverage);
    WorkflowCluster cluster = new WorkflowCluster(scheduler, coverage, model);
    ProcessThreads clients = new ProcessThreads(scheduler, () -> 0);
    Supplier<RequestRouter> routers =
        () -> new RequestRouter(cluster, clients, RequestRouter.EXTERNAL_NODE_ID);
    for (int index = 0; index < USER_COUNT; index++) {
      clients.startThread(
          new WalletUser(cluster, model, routers.get(), "user" + index)::sendRequests);
    }
    clients.startThread(new WalletUser(cluster, model, routers.get(), "reader")::sendQueries);
    for (int index = 0; index < OPERATOR_COUNT; index++) {
      clients.startThread(
          new ReleaseOperator(cluster, model, routers.get(), "operator" + index)::runOperations);
    }

    cluster.waitUntil(cluster.store::haveFaultsEnded, () -> "the faults have not ended");
    scheduler.writeTrace(() -> "all faults have ended");
    cluster.waitUntil(
        clients::haveTerminated, () -> "clients are waiting:" + clients.describeThreads());
    cluster.waitUntil(
        () -> model.application.findUnfinishedWork().isEmpty(),
        () -> model.application.findUnfinishedWork().orElseThrow());

    cluster.finishRun();
    return coverage;
  }
}
