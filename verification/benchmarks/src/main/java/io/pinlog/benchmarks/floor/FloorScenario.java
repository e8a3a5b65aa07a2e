package io.pinlog.benchmarks.floor;

import static com.google.common.base.Preconditions.checkArgument;

import io.pinlog.cli.JsonOutput;
import io.pinlog.client.Addresses;
import io.pinlog.local.cluster.FreePorts;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.load.LatencySummary;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.Selector;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The latency that the machines allow a step, to which that of Pinlog is compared. */
@Command(
    name = "floor",
    description =
        "Time only a step's messages: a worker round trip, two followers and three synced writes.")
public final class FloorScenario implements Callable<Integer> {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);

  @Option(
      names = "--rate",
      split = ",",
      description = "Steps per second and node. Each rate is one trial.")
  private List<Integer> nodeRates = List.of(300, 3_000);

  @Option(names = "--seconds", description = "The timed part of a trial.")
  private int trialSeconds = 15;

  @Option(
      names = "--warm-up-seconds",
      description = "The untimed start of a trial. Default: half of --seconds.")
  private @Nullable Integer warmUpSeconds;

  @Option(
      names = "--slow-ms",
      description = "Log the time and node of each step that takes at least this long.")
  private long slowStepMillis = 1_000;

  @Option(
      names = "--servers",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The nodes, a multiple of 3. Default: start three on this machine.")
  private List<String> servers = List.of();

  @Option(names = "--index", description = "Run this node of --servers instead of the load.")
  private @Nullable Integer nodeIndex;

  @Option(names = "--node-seconds", description = "With --index, the node exits after this time.")
  private int nodeSeconds = 120;

  @Option(names = "--data-dir", description = "The parent of each node's temporary directory.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--seed", description = "Seeds the load.")
  private long seed = 1;

  private long unansweredCount;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    checkArgument(
        servers.size() % FloorNode.REPLICA_COUNT == 0,
        "Expected a multiple of 3 --servers, found %s",
        servers.size());
    checkArgument(
        trialSeconds > 0 && nodeRates.stream().allMatch(rate -> rate > 0),
        "Expected positive values of --seconds and --rate, found %s and %s",
        trialSeconds,
        nodeRates);
    if (nodeIndex != null) {
      checkArgument(
          nodeIndex >= 0 && nodeIndex < servers.size(),
          "Expected an --index into the %s --servers, found %s",
          servers.size(),
          nodeIndex);
      long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(nodeSeconds);
      FloorNode.runNode(
          resolveAddresses(servers),
          nodeIndex,
          parentDirectory,
          () -> System.nanoTime() - endNanos > 0);
      return 0;
    }
    Map<Integer, LatencySummary> latencies =
        servers.isEmpty() ? runLocally() : runTrials(resolveAddresses(servers));
    JsonOutput.printJson(Map.of("latencyByRate", latencies, "violationCount", unansweredCount));
    return unansweredCount == 0 ? 0 : 1;
  }

  private Map<Integer, LatencySummary> runLocally()
      throws IOException, InterruptedException, ExecutionException {
    List<InetSocketAddress> addresses =
        resolveAddresses(
            Stream.generate(() -> "127.0.0.1:" + FreePorts.reservePort())
                .limit(FloorNode.REPLICA_COUNT)
                .toList());
    AtomicBoolean stopRequested = new AtomicBoolean();
    List<Future<Boolean>> nodes = new ArrayList<>();
    Map<Integer, LatencySummary> latencies;
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (InetSocketAddress address : addresses) {
        nodes.add(
            executor.submit(
                () -> {
                  FloorNode.runNode(
                      addresses, addresses.indexOf(address), parentDirectory, stopRequested::get);
                  return true;
                }));
      }
      try {
        latencies = runTrials(addresses);
        // A node that closed with an unread acknowledgement would reset its peer's connection.
        Polling.sleepFor(Duration.ofSeconds(1));
      } finally {
        stopRequested.set(true);
      }
    }
    for (Future<Boolean> node : nodes) {
      node.get();
    }
    return latencies;
  }

  private Map<Integer, LatencySummary> runTrials(List<InetSocketAddress> addresses)
      throws IOException {
    Selector selector = Selector.open();
    try {
      List<FloorConnection> connections = new ArrayList<>();
      for (InetSocketAddress address : addresses) {
        connections.add(FloorConnection.connectTo(address, selector));
      }
      Map<Integer, LatencySummary> latencies = new LinkedHashMap<>();
      for (int nodeRate : nodeRates) {
        latencies.put(nodeRate, runTrial(selector, connections, nodeRate));
      }
      return latencies;
    } finally {
      FloorConnection.closeChannels(selector);
    }
  }

  /** An open loop like that of the other scenarios. A request's ID is its intended send time. */
  private LatencySummary runTrial(
      Selector selector, List<FloorConnection> connections, int nodeRate) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    Histogram latencies = new Histogram(3);
    long trialNanos = TimeUnit.SECONDS.toNanos(trialSeconds);
    long warmUpNanos =
        warmUpSeconds == null ? trialNanos / 2 : TimeUnit.SECONDS.toNanos(warmUpSeconds);
    long endNanos = warmUpNanos + trialNanos;
    long intervalNanos = Math.max(1, 1_000_000_000L / nodeRate / connections.size());
    long pendingCount = 0;
    long nextSendNanos = 0;
    long startNanos = System.nanoTime();
    for (long nowNanos = 0;
        (nextSendNanos < endNanos || pendingCount > 0)
            && nowNanos < endNanos + RESPONSE_TIMEOUT.toNanos();
        nowNanos = System.nanoTime() - startNanos) {
      for (; nextSendNanos < Math.min(nowNanos, endNanos); nextSendNanos += intervalNanos) {
        connections
            .get(random.nextInt(connections.size()))
            .queueMessage(FloorConnection.MessageType.REQUEST, nextSendNanos);
        pendingCount++;
      }
      FloorConnection.flushConnections(selector);
      selector.selectNow();
      for (FloorConnection.Message response : FloorConnection.readSelectedKeys(selector)) {
        pendingCount--;
        if (response.id() >= warmUpNanos) {
          long latencyMicros = (System.nanoTime() - startNanos - response.id()) / 1_000;
          latencies.recordValue(latencyMicros);
          if (latencyMicros / 1_000 >= slowStepMillis) {
            System.err.printf(
                "%s A step of node %d took %d ms%n",
                Instant.now(), connections.indexOf(response.source()), latencyMicros / 1_000);
          }
        }
      }
    }
    unansweredCount += Math.abs(pendingCount);
    return LatencySummary.fromMicroseconds(latencies, trialSeconds);
  }

  private static List<InetSocketAddress> resolveAddresses(List<String> addresses) {
    return addresses.stream()
        .map(Addresses::parseAddress)
        .map(address -> new InetSocketAddress(address.getHost(), address.getPort()))
        .toList();
  }
}
