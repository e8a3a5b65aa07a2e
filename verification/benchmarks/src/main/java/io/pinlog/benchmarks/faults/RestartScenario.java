package io.pinlog.benchmarks.faults;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.Addresses;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.load.CounterWorkload;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/bench restart}. Latency counts from the intended send time. */
@Command(
    name = "restart",
    description =
        "The worst step latency when a hot stream returns to its restarted leader, in a burst."
            + " With --address, restart the first listed node when the log asks for it.")
public final class RestartScenario extends NodeFaultScenario {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MOVE_TIMEOUT = Duration.ofMinutes(7);
  private static final int BURST_SIGNALS_PER_SECOND = 100_000;

  @Option(names = "--streams")
  private int streamCount = 30_000;

  @Option(names = "--rate", description = "Steps per second, besides the hot stream's.")
  private int rate = 1_800;

  @Option(names = "--hot-rate", description = "The hot stream's signals per second.")
  private int hotRate = 1_400;

  @Option(names = "--burst", description = "Its additional signals when its leader returns.")
  private int burstCount = 8_000;

  @Option(names = "--warm-up-seconds", description = "Load that is audited but not timed.")
  private int warmUpSeconds = 45;

  @Option(names = "--seconds", description = "Load after all leaders have returned.")
  private int settlingSeconds = 10;

  public RestartScenario() {
    super(/* defaultCoreCount= */ 1, "1g");
  }

  @Override
  protected long runScenario(ScenarioRun run) {
    await(new DeployClient(run.client()).deployRelease(Examples.getReleaseJar("counter-v1")));
    GroupInfo hotPartition = listPreferredPartitions(run).getFirst();
    try (LoadGenerator load = run.createCounterLoad(streamCount);
        LoadGenerator hotLoad =
            new LoadGenerator(createHotWorkload(run, hotPartition), run.seed(), run.violations())) {
      load.preloadStreams(_ -> 1);
      load.startOpenLoop(rate);
      hotLoad.startOpenLoop(hotRate);
      sleepFor(Duration.ofSeconds(warmUpSeconds));
      LoadGenerator.Measurement others = load.startMeasurement();
      LoadGenerator.Measurement hot = hotLoad.startMeasurement();
      try (ScheduledExecutorService _ = startProgressLog(hotLoad)) {
        restartNode(run);
        long stopNanos = System.nanoTime();
        waitForNode(run, "lead the hot stream", node -> isServing(node, hotPartition));
        run.putResult("returnSeconds", (System.nanoTime() - stopNanos) / 1e9);
        sendBurst(hotLoad);
        waitForNode(
            run,
            "lead its partitions",
            node ->
                listPreferredPartitions(run).stream()
                    .allMatch(partition -> isServing(node, partition)));
        sleepFor(Duration.ofSeconds(settlingSeconds));
        // A write counts only once it is answered.
        hotLoad.stopLoad();
        load.stopLoad();
      }
      long hotMaxMs = Math.round(hot.finish().maxMs());
      long othersMaxMs = Math.round(others.finish().maxMs());
      run.putResult("hotMaxMs", hotMaxMs);
      run.putResult("othersMaxMs", othersMaxMs);
      FaultsScenario.reportMaxFailover(run, Math.max(hotMaxMs, othersMaxMs));
      LOG.info("Auditing");
      StoreHistoryReader reader = new StoreHistoryReader(run.client());
      return load.auditHistories(reader) + hotLoad.auditHistories(reader);
    }
  }

  private static List<GroupInfo> listPreferredPartitions(ScenarioRun run) {
    long nodeId = await(fetchNodeStatus(run)).getNode().getNodeId();
    return await(new ClusterClient(run.client()).listPartitions()).stream()
        .filter(partition -> partition.getReplicaNodeIds(0) == nodeId)
        .toList();
  }

  private static CounterWorkload createHotWorkload(ScenarioRun run, GroupInfo partition) {
    for (int index = 0; ; index++) {
      CounterWorkload workload =
          new CounterWorkload(run.client(), run.keyPrefix() + "hot" + index, 1, run.seed());
      if (Slots.containsSlot(partition.getSlots(), Slots.computeSlot(workload.getStreamId(0)))) {
        return workload;
      }
    }
  }

  private static void restartNode(ScenarioRun run) {
    LocalCluster cluster = run.localCluster();
    if (cluster == null) {
      LOG.info("Ready for the restart of the first node");
      waitForNode(run, "stop", node -> !node.getReachable());
    } else {
      LOG.info("Restarting the first node");
      cluster.getNode(0).stop();
      cluster.getNode(0).start();
    }
  }

  private void sendBurst(LoadGenerator hotLoad) {
    LOG.info("Sending {} more signals", burstCount);
    int endCount = hotLoad.getSentCount() + burstCount;
    hotLoad.setOpenLoopRate(BURST_SIGNALS_PER_SECOND);
    while (hotLoad.getSentCount() < endCount) {
      sleepFor(Duration.ofMillis(1));
    }
    hotLoad.setOpenLoopRate(hotRate);
  }

  private static void waitForNode(ScenarioRun run, String goal, Predicate<NodeStatus> condition) {
    BooleanSupplier reached =
        () ->
            condition.test(
                await(fetchNodeStatus(run).exceptionally(_ -> NodeStatus.getDefaultInstance())));
    if (!Polling.waitUntil(reached, MOVE_TIMEOUT, POLL_INTERVAL)) {
      throw new IllegalStateException(
          "The first node did not %s within %d s".formatted(goal, MOVE_TIMEOUT.toSeconds()));
    }
  }

  private static boolean isServing(NodeStatus node, GroupInfo partition) {
    return node.getReplicasList().stream()
        .anyMatch(
            replica -> replica.getGroupId() == partition.getGroupId() && replica.getServing());
  }

  private static CompletableFuture<NodeStatus> fetchNodeStatus(ScenarioRun run) {
    String address = Addresses.splitAddresses(run.addresses()).getFirst();
    return new ClusterClient(
            request -> run.client().executeOnNode(address, request, STATUS_TIMEOUT))
        .getNodeStatus();
  }
}
