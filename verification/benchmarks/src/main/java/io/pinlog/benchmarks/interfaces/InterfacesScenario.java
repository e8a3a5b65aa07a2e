package io.pinlog.benchmarks.interfaces;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.v1.SignalResponse;
import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.Addresses;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.load.RandomBytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/bench interfaces}. Times include the caller's parsing of the response. */
@Command(
    name = "interfaces",
    description = "Small and large operations through the Java client, gRPC, HTTP and the CLI.")
public final class InterfacesScenario extends Scenario {
  private static final String SHORT_STREAM_ID = "counter/short";
  private static final String LONG_STREAM_ID = "counter/long";
  private static final String PROJECTION_NAME = "claim-totals";
  private static final int SHORT_RECORD_COUNT = 10;
  private static final int LONG_RECORD_COUNT = 20_000;
  private static final int CLAIM_COUNT = 100;
  private static final int SMALL_BYTES = 512;
  private static final int LARGE_APPEND_BYTES = 4_000_000;

  /** Fits in one command line argument. */
  private static final int LARGE_SIGNAL_BYTES = 100_000;

  private static final int PRELOAD_BATCH_SIZE = 2_048;

  @Option(names = "--streams", description = "The workflows to list and to export.")
  private int streamCount = 100_000;

  @Option(names = "--millis", description = "How long to repeat each operation.")
  private int durationMs = 1_000;

  private final LongAdder acknowledgedCount = new LongAdder();
  private long shortStreamHash;
  private long longStreamHash;
  private long typeHash;

  @Override
  protected long runScenario(ScenarioRun run) throws Exception {
    LocalCluster cluster = run.localCluster();
    if (cluster == null) {
      throw new IllegalArgumentException(
          "Expected no --address: the scenario needs an empty cluster");
    }
    preloadWorkflows(run.client());
    String address = cluster.getNode(0).getAddress();
    CliApi cli = new CliApi(run.directory(), run.addresses());
    try (Api grpc = new GrpcApi(Addresses.createChannelBuilder(address).build());
        Api http = new HttpApi(address)) {
      Duration duration = Duration.ofMillis(durationMs);
      OperationTimer cliTimer = new OperationTimer("cli", duration, run);
      Map<Api, OperationTimer> timers = new LinkedHashMap<>();
      timers.put(new JavaApi(run.client()), new OperationTimer("java", duration, run));
      timers.put(grpc, new OperationTimer("grpc", duration, run));
      timers.put(http, new OperationTimer("http", duration, run));
      timers.put(cli, cliTimer);
      // The reads come first, because the writes change their expected results.
      for (Map.Entry<Api, OperationTimer> entry : timers.entrySet()) {
        measureReads(entry.getKey(), entry.getValue(), cluster.getNodes().size());
      }
      measureAdministration(cli, cliTimer);
      for (Map.Entry<Api, OperationTimer> entry : timers.entrySet()) {
        measureWrites(entry.getKey(), entry.getValue());
      }
    }
    return acknowledgedCount.sum();
  }

  private void measureReads(Api api, OperationTimer timer, int nodeCount) throws Exception {
    OperationTimer.Operation query = _ -> api.queryTotal(LONG_STREAM_ID) == LONG_RECORD_COUNT;
    if (!(api instanceof CliApi)) {
      timer.measureThroughput("queries", _ -> query);
    }
    timer.measureLatency("query", query);
    timer.measureLatency("status", _ -> api.countNodes() == nodeCount);
    timer.measureLatency("projection", _ -> api.readProjection(PROJECTION_NAME) == CLAIM_COUNT);
    timer.measureLatency("smallRead", _ -> api.readStream(SHORT_STREAM_ID) == shortStreamHash);
    timer.measureLatency("largeRead", _ -> api.readStream(LONG_STREAM_ID) == longStreamHash);
    timer.measureLatency("smallList", _ -> api.listWorkflows("claim") == CLAIM_COUNT);
    timer.measureLatency("largeList", _ -> api.listWorkflows("counter") == streamCount + 2L);
    timer.measureLatency("typeRead", _ -> api.readType("counter") == typeHash);
  }

  private void measureWrites(Api api, OperationTimer timer) throws Exception {
    String key = api.getClass().getSimpleName();
    if (!(api instanceof CliApi)) {
      timer.measureThroughput("signals", caller -> createSignals(api, key + caller, SMALL_BYTES));
    }
    timer.measureLatency("smallSignal", createSignals(api, key + "small", SMALL_BYTES));
    timer.measureLatency("largeSignal", createSignals(api, key + "large", LARGE_SIGNAL_BYTES));
    timer.measureLatency("smallAppend", createAppends(api, key + "small", SMALL_BYTES));
    timer.measureLatency("largeAppend", createAppends(api, key + "large", LARGE_APPEND_BYTES));
    AtomicLong lastEpoch = new AtomicLong();
    timer.measureLatency(
        "handoff",
        _ -> {
          long epoch = api.acquireStream("ledger/" + key);
          return lastEpoch.getAndSet(epoch) < epoch;
        });
  }

  /** These commands verify their own work, and exit with an error if that fails. */
  private static void measureAdministration(CliApi cli, OperationTimer timer) throws Exception {
    String jar = Examples.getReleaseJar("freight-v2").toString();
    timer.measureLatency(
        "deployCheck", _ -> cli.runCommand("deploy", jar, "--dry-run").exitCode() == 0);
    timer.measureLatency(
        "smallReplay", _ -> cli.runCommand("replay", SHORT_STREAM_ID).exitCode() == 0);
    timer.measureLatency(
        "largeReplay", _ -> cli.runCommand("replay", "--type=counter").exitCode() == 0);
    timer.measureLatency(
        "backup",
        index ->
            cli.runCommand("backup", "create", cli.directory() + "/backup-" + index).exitCode()
                == 0);
  }

  private OperationTimer.Operation createSignals(Api api, String key, int sizeBytes) {
    String json = createJson(0, sizeBytes);
    return index -> {
      acknowledgedCount.increment();
      return api.sendSignal("counter/" + key, Integer.toString(index), json) == index;
    };
  }

  private OperationTimer.Operation createAppends(Api api, String key, int sizeBytes)
      throws Exception {
    String json = createJson(0, sizeBytes);
    long epoch = api.acquireStream("ledger/" + key);
    return index -> {
      acknowledgedCount.increment();
      return api.appendEvent("ledger/" + key, epoch, index, json) == index;
    };
  }

  private void preloadWorkflows(PinlogClient client) {
    LOG.info("Creating {} workflows", streamCount);
    await(new DeployClient(client).deployRelease(Examples.getReleaseJar("counter-v1")));
    await(new DeployClient(client).deployRelease(Examples.getReleaseJar("freight-v1")));
    WorkflowClient workflows = new WorkflowClient(client);
    shortStreamHash = sendAdds(workflows, SHORT_RECORD_COUNT, _ -> SHORT_STREAM_ID);
    longStreamHash = sendAdds(workflows, LONG_RECORD_COUNT, _ -> LONG_STREAM_ID);
    typeHash =
        shortStreamHash
            + longStreamHash
            + sendAdds(workflows, streamCount, index -> "counter/" + index);
    String claim = "{\"shipmentId\":\"s\",\"claimant\":\"Acme\",\"amountCents\":500000}";
    for (int index = 0; index < CLAIM_COUNT; index++) {
      await(workflows.sendSignal(Messages.createSignal("claim/" + index, "file", "Filed", claim)));
    }
    for (int index = 0; index < CLAIM_COUNT; index++) {
      await(
          new ProjectionClient(client)
              .awaitRecord(PROJECTION_NAME, "claim/" + index, 0, Duration.ofMinutes(1)));
    }
  }

  /** Returns the hash that {@link Api#readStream} defines. */
  private long sendAdds(WorkflowClient workflows, int signalCount, IntFunction<String> streamIds) {
    long hash = 0;
    List<CompletableFuture<SignalResponse>> responses = new ArrayList<>();
    for (int index = 0; index < signalCount; index++) {
      String json = createJson(index, SMALL_BYTES);
      hash += json.hashCode();
      responses.add(
          workflows.sendSignal(
              Messages.createSignal(streamIds.apply(index), Integer.toString(index), "Add", json)));
      if (responses.size() == PRELOAD_BATCH_SIZE || index == signalCount - 1) {
        responses.forEach(Futures::await);
        responses.clear();
      }
    }
    acknowledgedCount.add(signalCount);
    return hash;
  }

  private String createJson(int index, int sizeBytes) {
    byte[] note = RandomBytes.createBytes(getSeed() + index, sizeBytes / 4 * 3);
    return "{\"amount\":1,\"note\":\"" + Base64.getUrlEncoder().encodeToString(note) + "\"}";
  }
}
