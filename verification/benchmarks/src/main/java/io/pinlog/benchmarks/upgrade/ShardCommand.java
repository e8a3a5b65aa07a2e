package io.pinlog.benchmarks.upgrade;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.throughput.MixApplication;
import io.pinlog.cli.CredentialOptions;
import io.pinlog.cli.JsonOutput;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.internal.routing.MessagePacer;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.load.ClusterAudit;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.Violations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One of several independent processes that together load and audit a cluster. */
@Command(
    name = "shard",
    description = {
      "Generate and audit one share of the load, on streams of its own.",
      "It waits until the counter example is deployed. SIGTERM ends the load and starts the audit."
    })
final class ShardCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(ShardCommand.class);

  /** Includes the formation of a large cluster. */
  private static final Duration DEPLOYMENT_TIMEOUT = Duration.ofMinutes(10);

  /** Saves the generator a wakeup for each step, and counts as latency. */
  private static final Duration SENDER_LINGER = Duration.ofMillis(1);

  private static final Duration POLL_INTERVAL_PER_SHARD = Duration.ofMillis(25);

  /** The audit's record of a request, and a margin for the garbage collector. */
  private static final int HEAP_BYTES_PER_REQUEST = 64;

  @Option(names = "--address", required = true, paramLabel = "HOST:PORT")
  private String address = "";

  @Option(names = "--run", required = true, description = "A new name that all shards share.")
  private String runName = "";

  @Option(names = "--index", required = true, description = "From 0 to --count minus 1.")
  private int shardIndex;

  @Option(names = "--count", required = true, description = "The number of shards.")
  private int shardCount;

  @Option(names = "--output-dir", required = true, description = "Receives the result file.")
  private Path outputDirectory = Path.of("");

  @Option(names = "--seconds", description = "The longest duration of the load.")
  private int loadSeconds = 3_600;

  @Option(
      names = "--in-flight",
      description = "Instead of --rate, keep this many steps in flight, in all shards together.")
  private int inFlightCount;

  @Option(names = "--end", paramLabel = "EPOCH_SECOND", description = "The latest end of the load.")
  private long maxEndSecond = Long.MAX_VALUE;

  @Option(
      names = "--rate-at",
      paramLabel = "EPOCH_SECOND=RATE",
      description = "Change --rate at this time.")
  private Map<Long, Integer> scheduledRates = new HashMap<>();

  @Option(names = "--clients", description = "Send through this many independent clients.")
  private int clientCount = 1;

  @Option(names = "--message-rate", description = "Of each client; see the Java client's options.")
  private int messageRate = MessagePacer.DEFAULT_MESSAGE_RATE;

  @Option(
      names = "--no-cluster-audit",
      description = "Leave the replay of all streams to shard 0 of a concurrent run.")
  private boolean clusterAuditSkipped;

  @Option(
      names = "--mix-releases",
      description =
          "Instead of counters, send the load of `steps --mix` to this many releases in all shards together. Each shard deploys an application of its own.")
  private int mixReleaseCount;

  @Option(names = "--http-percent", description = "Of the signals, sent over HTTP to random nodes.")
  private int httpPercent;

  @Option(names = "--seed", description = "Seeds the load.")
  private long seed = 1;

  @Mixin private UpgradeLoad.Options loadOptions = new UpgradeLoad.Options();
  @Mixin private CredentialOptions credentials = new CredentialOptions();

  private volatile boolean stopRequested;

  /**
   * One shard's workflows.
   *
   * @param stop waits for the writes in flight, and returns the count of refused stale probes
   * @param audit returns the count of acknowledged writes
   */
  private record ShardLoad(LoadGenerator generator, LongSupplier stop, LongSupplier audit) {}

  @Override
  public Integer call() throws IOException {
    checkArgument(
        shardIndex >= 0 && shardIndex < shardCount,
        "Expected an --index from 0 to %s, found %s",
        shardCount - 1,
        shardIndex);
    checkArgument(
        loadOptions.streamCount >= shardCount && loadOptions.rate > 0,
        "Expected at least %s --streams and a positive --rate, found %s and %s",
        shardCount,
        loadOptions.streamCount,
        loadOptions.rate);
    checkArgument(
        clientCount > 0 && scheduledRates.values().stream().allMatch(rate -> rate > 0),
        "Expected positive values of --clients and --rate-at, found %s and %s",
        clientCount,
        scheduledRates.values());
    Path path =
        Files.createDirectories(outputDirectory)
            .resolve(runName + "-" + shardIndex + ShardFile.SUFFIX);
    ShardFile file = new ShardFile(Files.createFile(path));
    CompletableFuture<Integer> exitCode = new CompletableFuture<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  stopRequested = true;
                  Runtime.getRuntime().halt(exitCode.join());
                }));
    try (Closer closer = Closer.create()) {
      List<PinlogClient> clients = new ArrayList<>();
      while (clients.size() < clientCount) {
        clients.add(
            PinlogClient.newBuilder(address)
                .setCredentials(credentials.loadCredentials())
                .setRequestTimeout(UpgradeLoad.REQUEST_TIMEOUT)
                .setMessageRate(messageRate)
                .setIoThreadCount(
                    Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2 * clientCount))
                .build());
        closer.register(clients.getLast()::close);
      }
      ShardFile.Summary summary = runShard(clients, file);
      file.appendLine(summary);
      JsonOutput.printJson(summary);
      exitCode.complete(summary.violationCount() == 0 ? 0 : 1);
    } catch (IOException | RuntimeException e) {
      LOG.error("Shard {} failed", shardIndex, e);
    } finally {
      exitCode.complete(1);
    }
    return exitCode.join();
  }

  private ShardFile.Summary runShard(List<PinlogClient> clients, ShardFile file)
      throws IOException {
    PinlogClient client = clients.getFirst();
    waitForDeployment(client);
    boolean auditsCluster = shardIndex == 0 && !clusterAuditSkipped;
    int streamCount = (loadOptions.streamCount + shardIndex) / shardCount;
    ClusterMap map = await(client.getClusterMap());
    if (auditsCluster) {
      LOG.info("Replicas: {}", listReplicaAddresses(map));
    }
    List<String> nodeAddresses = map.getNodesList().stream().map(NodeInfo::getAddress).toList();
    file.appendLine(
        new ShardFile.Header(runName, shardIndex, shardCount, streamCount, nodeAddresses.size()));
    long initialStaleCount = auditsCluster ? ClusterAudit.countStaleAppends(client) : 0;
    Violations violations = new Violations();
    LOG.info("Creating {} workflows", streamCount);
    RequestExecutor executor =
        request ->
            clients.get(ThreadLocalRandom.current().nextInt(clients.size())).execute(request);
    SlowRequests slowRequests =
        new SlowRequests(
            httpPercent > 0 ? new HttpCallers(executor, nodeAddresses, httpPercent) : executor);
    // The creation of the streams saturates the cluster, so HTTP callers would only time out.
    AtomicReference<RequestExecutor> currentExecutor = new AtomicReference<>(executor);
    ShardLoad load =
        createLoad(
            client,
            request -> requireNonNull(currentExecutor.get()).execute(request),
            streamCount,
            violations);
    currentExecutor.set(slowRequests);
    LOG.info("The load is running");
    long staleProbeCount =
        recordLoad(
            load,
            slowRequests,
            await(new ClusterClient(client).listPartitions()),
            file,
            violations);
    LOG.info("Auditing");
    CompletableFuture<Long> staleCount =
        !auditsCluster
            ? CompletableFuture.completedFuture(0L)
            : CompletableFuture.supplyAsync(
                () -> {
                  ClusterAudit.replayAllStreams(client, violations);
                  return ClusterAudit.countStaleAppends(client) - initialStaleCount;
                },
                Thread::startVirtualThread);
    long acknowledgedCount = load.audit().getAsLong();
    long staleAppendCount = await(staleCount);
    return new ShardFile.Summary(
        acknowledgedCount,
        violations.getTotalCount(),
        violations.getDescriptions(),
        staleProbeCount,
        staleAppendCount);
  }

  /** Returns the addresses by group ID, as {@link EpisodeTracer} reads them. */
  private static Map<Integer, String> listReplicaAddresses(ClusterMap map) {
    Map<Long, String> addressesById =
        map.getNodesList().stream()
            .collect(Collectors.toMap(NodeInfo::getNodeId, NodeInfo::getAddress));
    return map.getGroupsList().stream()
        .collect(
            Collectors.toMap(
                GroupInfo::getGroupId,
                group ->
                    group.getReplicaNodeIdsList().stream()
                        .map(addressesById::get)
                        .collect(Collectors.joining(" "))));
  }

  private ShardLoad createLoad(
      PinlogClient client, RequestExecutor executor, int streamCount, Violations violations)
      throws IOException {
    String keyPrefix = runName + "-" + shardIndex;
    long shardSeed = seed + ((long) shardIndex << Integer.SIZE);
    if (mixReleaseCount == 0) {
      UpgradeLoad counters =
          new UpgradeLoad(
              client, executor, keyPrefix, streamCount, loadOptions, shardSeed, violations);
      return new ShardLoad(counters.getGenerator(), counters::stopLoad, counters::auditHistories);
    }
    MixApplication mix =
        new MixApplication(
            new ScenarioRun(
                client,
                address,
                null,
                outputDirectory,
                shardSeed,
                keyPrefix,
                violations,
                new HashMap<>()),
            executor,
            streamCount,
            Math.max(1, (mixReleaseCount + shardIndex) / shardCount));
    if (loadOptions.distribution == UpgradeLoad.Distribution.UNIFORM) {
      mix.getLoad().disableSkew();
    }
    return new ShardLoad(
        mix.getLoad(),
        () -> {
          mix.getLoad().stopLoad();
          return 0;
        },
        mix::auditRecords);
  }

  /** All shards poll one node, so their interval grows with their count. */
  private void waitForDeployment(PinlogClient client) {
    Polling.waitUntil(
        () -> stopRequested || hasCounterDeployment(client),
        DEPLOYMENT_TIMEOUT,
        POLL_INTERVAL_PER_SHARD.multipliedBy(shardCount));
    checkState(
        hasCounterDeployment(client),
        "The application counter was not deployed within %s",
        DEPLOYMENT_TIMEOUT);
  }

  private static boolean hasCounterDeployment(PinlogClient client) {
    try {
      return await(new DeployClient(client).listApplications()).stream()
          .anyMatch(ShardCommand::isCounterDeployed);
    } catch (PinlogException e) {
      if (!e.isRetryable()) {
        throw e;
      }
      LOG.info("Waiting for the cluster: {}", e.getMessage());
      return false;
    }
  }

  private static boolean isCounterDeployed(ApplicationState application) {
    return application.getDeployment().getApplication().equals("counter")
        && application.getInstalledGeneration() > 0;
  }

  /** Runs and stops the load, and returns the count of refused stale probes. */
  private long recordLoad(
      ShardLoad load,
      SlowRequests slowRequests,
      List<GroupInfo> partitions,
      ShardFile file,
      Violations violations)
      throws IOException {
    LoadGenerator generator = load.generator();
    LoadGenerator.Measurement measurement = generator.startMeasurement();
    if (inFlightCount > 0) {
      generator.startClosedLoop(Math.ceilDiv(inFlightCount, shardCount));
    } else {
      generator.setSenderCount(Runtime.getRuntime().availableProcessors() >= 8 ? 2 : 1);
      generator.startOpenLoop((double) loadOptions.rate / shardCount, SENDER_LINGER);
    }
    long maxRequestCount = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_REQUEST;
    long second = Instant.now().getEpochSecond();
    for (long endSecond = Math.min(maxEndSecond, second + loadSeconds);
        second < endSecond && !stopRequested;
        second++) {
      Map.Entry<Long, Integer> rate = new TreeMap<>(scheduledRates).floorEntry(second);
      if (rate != null) {
        generator.setOpenLoopRate((double) rate.getValue() / shardCount);
      }
      sleepFor(Duration.between(Instant.now(), Instant.ofEpochSecond(second + 1)));
      ShardFile.Interval interval =
          ShardFile.Interval.fromHistogram(second, measurement.drainHistogram());
      file.appendLine(interval);
      LOG.info(
          "{}/s, p99 {} ms, max {} ms, {} violations, slow partitions: {}",
          interval.count(),
          interval.p99Ms(),
          interval.maxMs(),
          violations.getTotalCount(),
          slowRequests.drainMaxMs(partitions));
      if (measurement.getCount() > maxRequestCount) {
        LOG.warn("Ending the load: the heap holds the records of {} requests", maxRequestCount);
        stopRequested = true;
      }
    }
    long staleProbeCount = load.stop().getAsLong();
    file.appendLine(ShardFile.Interval.fromHistogram(second, measurement.drainHistogram()));
    return staleProbeCount;
  }
}
