package io.pinlog.cli.local;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.google.auto.service.AutoService;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.harness.cluster.AotCache;
import io.pinlog.harness.cluster.CliProcess;
import io.pinlog.harness.cluster.Examples;
import io.pinlog.harness.cluster.LocalCluster;
import io.pinlog.harness.cluster.LocalClusterOptions;
import io.pinlog.harness.cluster.LocalNode;
import io.pinlog.harness.cluster.TemporaryDirectory;
import io.pinlog.harness.load.CounterWorkload;
import io.pinlog.harness.load.LoadGenerator;
import io.pinlog.harness.load.StoreHistoryReader;
import io.pinlog.harness.load.Violations;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** Creates the {@link AotCache} from one node of a temporary cluster. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "optimize",
    description =
        "Create the JVM cache that shortens restarts and failovers. Run it after installing Pinlog or a JDK.")
public final class OptimizeCommand implements TopLevelCommand, Callable<Integer> {
  private static final int STREAM_COUNT = 1_000;
  private static final int HTTP_SIGNAL_COUNT = 3;
  private static final int STEPS_PER_SECOND = 500;

  /**
   * A method that was trained without C2 first runs as C1 code without profiling, and reaches C2
   * only once it is very hot. A restarted node then spends its CPU time on the backlog
   * (journal/failover.md).
   */
  private static final String TRAINING_COMPILER_OPTION = "-XX:TieredStopAtLevel=3";

  private static final Duration ASSEMBLY_TIMEOUT = Duration.ofMinutes(5);

  @Override
  public Integer call() throws IOException {
    Path cacheFile = AotCache.getFile();
    Path cacheDirectory = requireNonNull(cacheFile.getParent());
    Path partialFile = Files.createTempFile(cacheDirectory, "pinlog-", ".aot.partial");
    try (TemporaryDirectory directory =
        new TemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")), "pinlog-optimize-")) {
      String configurationOption =
          "-XX:AOTConfiguration=" + directory.getPath().resolve("node.aotconf");
      deleteCaches(cacheDirectory);
      System.err.println("Training the JVM on a temporary local cluster...");
      recordTrainingRun(
          directory.getPath(),
          List.of("-XX:AOTMode=record", configurationOption, TRAINING_COMPILER_OPTION));
      List<String> assemblyOptions =
          List.of("-XX:AOTMode=create", configurationOption, "-XX:AOTCache=" + partialFile);
      new CliProcess(directory.getPath(), Map.of(), assemblyOptions)
          .awaitResult(ASSEMBLY_TIMEOUT)
          .requireSuccess();
      Files.move(partialFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
      directory.markSucceeded();
    } finally {
      Files.deleteIfExists(partialFile);
    }
    System.out.println("Created " + cacheFile);
    return 0;
  }

  private static void sendHttpRequests(String address) {
    String workflowUrl = "http://" + address + "/v1/workflows/counter/http";
    try (HttpClient http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build()) {
      for (int index = 0; index < HTTP_SIGNAL_COUNT; index++) {
        String signal =
            "{\"requestId\":\"%d\",\"type\":\"Add\",\"schemaVersion\":1,\"data\":{\"amount\":1}}"
                .formatted(index);
        for (HttpRequest.Builder request :
            List.of(
                HttpRequest.newBuilder(URI.create(workflowUrl + "/signals"))
                    .POST(BodyPublishers.ofString(signal)),
                HttpRequest.newBuilder(URI.create(workflowUrl)),
                HttpRequest.newBuilder(URI.create(workflowUrl.replace("workflows", "streams"))))) {
          await(http.sendAsync(request.build(), BodyHandlers.discarding()));
        }
      }
    }
  }

  /** Processes that have mapped a cache keep their copy. */
  private static void deleteCaches(Path directory) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "pinlog-*.aot")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  /** The recorded node restarts under load, and serves a takeover and the failure of a peer. */
  private static void recordTrainingRun(Path directory, List<String> recordingOptions)
      throws IOException {
    LocalClusterOptions options =
        new LocalClusterOptions(directory)
            .setPartitionCount(4)
            .addNodeArguments("--in-process-worker");
    try (LocalCluster cluster = LocalCluster.start(options);
        PinlogClient client = cluster.connectClient();
        LoadGenerator load =
            new LoadGenerator(
                new CounterWorkload(client, "training", STREAM_COUNT, 0), 0, new Violations())) {
      DeployClient deploys = new DeployClient(client);
      await(deploys.deployRelease(Examples.getReleaseJar("counter-v1")));
      await(deploys.deployRelease(Examples.getReleaseJar("freight-v1")));
      load.preloadStreams(_ -> 2);
      LocalNode recordedNode = cluster.getNode(0);
      recordedNode.kill();
      recordedNode.start(recordingOptions);
      load.startOpenLoop(STEPS_PER_SECOND);
      cluster.waitUntilHealthy();
      await(deploys.deployTakeover(Examples.getReleaseJar("counter-v2")));
      sendHttpRequests(recordedNode.getAddress());
      cluster.getNode(1).kill();
      load.preloadStreams(_ -> 20);
      load.auditHistories(new StoreHistoryReader(client));
      recordedNode.stop();
    }
  }
}
