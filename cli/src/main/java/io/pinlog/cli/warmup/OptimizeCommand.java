package io.pinlog.cli.warmup;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import com.google.auto.service.AutoService;
import io.pinlog.api.DurableFiles;
import io.pinlog.api.JvmOptions;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.client.DeployClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.NodeHttp;
import io.pinlog.local.cluster.Processes;
import io.pinlog.local.cluster.TemporaryDirectory;
import io.pinlog.local.load.CounterWorkload;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import io.pinlog.local.load.Violations;
import io.pinlog.server.node.NodeServer;
import io.pinlog.worker.Worker;
import io.pinlog.worker.WorkerConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Creates the JVM's ahead-of-time cache of linked classes and method profiles. */
@AutoService(TopLevelCommand.class)
@Command(
    name = "optimize",
    description =
        "Create the JVM cache that shortens starts now. A running node creates a missing one by itself.")
public final class OptimizeCommand implements TopLevelCommand, Callable<Integer> {
  private static final int STREAM_COUNT = 1_000;
  private static final int HTTP_SIGNAL_COUNT = 300;
  private static final int HTTP_CONNECTION_COUNT = 30;
  private static final int MIX_BURST_COUNT = 20;
  private static final int STEPS_PER_SECOND = 500;

  /**
   * A method that was trained without C2 first runs as C1 code without profiling, and reaches C2
   * only once it is very hot. A restarted node then spends its CPU time on the backlog
   * (journal/failover.md).
   */
  private static final String TRAINING_COMPILER_OPTION = "-XX:TieredStopAtLevel=3";

  private static final Duration PROCESS_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(1);

  /** A node that stops sooner gains nothing from a cache, and a starting one needs its CPU time. */
  private static final Duration BACKGROUND_DELAY = Duration.ofMinutes(1);

  /**
   * The kernel gives the command only idle CPU time, and kills it first if memory runs out. The
   * shell exits at once, so that the worker remains the store's only child.
   */
  private static final String BACKGROUND_SCRIPT =
      "(echo 1000 >/proc/$$/oom_score_adj) 2>/dev/null; "
          + "chrt --idle --pid 0 $$ 2>/dev/null; nice -n 19 \"$@\" &";

  @Option(names = "--node-pid", hidden = true, description = "Stop when this process exits.")
  private long nodePid;

  @Option(names = "--training-dir", hidden = true, description = "Be the recorded process.")
  private @Nullable Path trainingDirectory;

  /** Runs this command beside the calling node, if the cache is still missing after a delay. */
  public static void scheduleIfMissing() {
    CompletableFuture.delayedExecutor(
            BACKGROUND_DELAY.toSeconds(), TimeUnit.SECONDS, Thread::startVirtualThread)
        .execute(
            () ->
                JvmOptions.findCacheFile()
                    .filter(file -> !JvmOptions.isCacheComplete(file))
                    .ifPresent(OptimizeCommand::startInBackground));
  }

  @Override
  public Integer call() throws IOException {
    if (trainingDirectory != null) {
      runTraining(trainingDirectory);
      return 0;
    }
    Path cacheFile =
        JvmOptions.findCacheFile()
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "Expected the launcher to set " + JvmOptions.CACHE_FILE_PROPERTY));
    Path cacheDirectory = Files.createDirectories(requireNonNull(cacheFile.getParent()));
    if (nodePid != 0) {
      var _ =
          ProcessHandle.of(nodePid)
              .orElseThrow()
              .onExit()
              .thenRun(Thread.currentThread()::interrupt);
    }
    // Several nodes may share an installation.
    try (FileChannel lockFile =
            FileChannel.open(
                cacheDirectory.resolve("pinlog-aot.lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        FileLock _ = lockFile.lock()) {
      if (nodePid == 0 || !JvmOptions.isCacheComplete(cacheFile)) {
        deleteCaches(cacheDirectory);
        createCache(cacheFile);
      }
    }
    System.out.println("Created " + cacheFile);
    return 0;
  }

  private static void startInBackground(Path cacheFile) {
    Logger log = LoggerFactory.getLogger(OptimizeCommand.class);
    List<String> command = new ArrayList<>(List.of("sh", "-c", BACKGROUND_SCRIPT, "sh"));
    command.addAll(
        Processes.createPinlogCommand(
            List.of(
                "-Xmx64m",
                "-XX:TieredStopAtLevel=1",
                "-D" + JvmOptions.CACHE_FILE_PROPERTY + "=" + cacheFile,
                Examples.createJavaOption()),
            List.of("optimize", "--node-pid=" + ProcessHandle.current().pid())));
    try {
      Path logFile =
          Files.createDirectories(requireNonNull(cacheFile.getParent())).resolve("pinlog-aot.log");
      new ProcessBuilder(command)
          .redirectErrorStream(true)
          .redirectOutput(logFile.toFile())
          .start();
      log.info("Creating the JVM cache {} in the background; see {}", cacheFile, logFile);
    } catch (IOException e) {
      log.warn(
          "Cannot create the JVM cache {}, so restarts take longer: {}", cacheFile, e.toString());
    }
  }

  private static void createCache(Path cacheFile) throws IOException {
    Path partialFile = cacheFile.resolveSibling("pinlog-aot.partial");
    try (TemporaryDirectory directory =
        new TemporaryDirectory(Path.of(System.getProperty("java.io.tmpdir")), "pinlog-optimize-")) {
      Path path = directory.getPath();
      String configurationOption = "-XX:AOTConfiguration=" + path.resolve("node.aotconf");
      System.err.println("Training the JVM on a scratch cluster...");
      runProcess(
          path,
          List.of(
              "-Xmx512m",
              "-XX:ActiveProcessorCount=2",
              "-XX:AOTMode=record",
              configurationOption,
              TRAINING_COMPILER_OPTION,
              Precompiler.createLogOption(path.resolve("classes.log")),
              Examples.createJavaOption()),
          "optimize",
          "--training-dir=" + path.resolve("cluster"));
      runProcess(
          path, List.of("-XX:AOTMode=create", configurationOption, "-XX:AOTCache=" + partialFile));
      Path classListFile = JvmOptions.getClassListFile(cacheFile);
      Files.write(classListFile, Precompiler.listClasses(path.resolve("classes.log")));
      DurableFiles.syncPath(classListFile);
      // The JVM crashes on a cache that has its full size and only part of its content.
      DurableFiles.moveFile(partialFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
      directory.markSucceeded();
    } finally {
      Files.deleteIfExists(partialFile);
    }
  }

  private static void runProcess(
      Path outputDirectory, List<String> javaOptions, String... arguments) {
    try (CliProcess process = new CliProcess(outputDirectory, Map.of(), javaOptions, arguments)) {
      process.awaitResult(PROCESS_TIMEOUT).requireSuccess();
    }
  }

  private static void sendHttpRequests(String address) {
    String workflowUrl = "http://" + address + "/v1/workflows/counter/http";
    try (HttpClient http = NodeHttp.createClient()) {
      List<CompletableFuture<?>> responses = new ArrayList<>();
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
          responses.add(http.sendAsync(request.build(), BodyHandlers.discarding()));
        }
        if (responses.size() % HTTP_CONNECTION_COUNT == 0) {
          responses.forEach(CompletableFuture::join);
        }
      }
    }
  }

  /** Processes that have mapped a cache keep their copy. */
  private static void deleteCaches(Path directory) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, "pinlog-*.aot{,.classes}")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  /** Serves a takeover, a restart and a failover under load, the last with a realistic mix. */
  private static void runTraining(Path directory) throws IOException {
    NodeServer.WorkerLauncher launcher =
        (address, credentials, link) ->
            Worker.start(
                WorkerConfig.createForProcess(address, STEP_TIMEOUT),
                link.openSocket(),
                credentials);
    try (ScratchCluster cluster = new ScratchCluster(directory, null, launcher, PROCESS_TIMEOUT);
        LoadGenerator load =
            new LoadGenerator(
                new CounterWorkload(cluster.getClient(), "training", STREAM_COUNT, 0),
                0,
                new Violations())) {
      cluster.startNodes();
      DeployClient deploys = new DeployClient(cluster.getClient());
      await(deploys.deployRelease(Examples.getReleaseJar("counter-v1")));
      await(deploys.deployRelease(Examples.getReleaseJar("freight-v1")));
      ScratchLoad.deployRelease(cluster, TrainingLogic.class, directory.resolve("training.jar"));
      TrainingLoad mix = new TrainingLoad(cluster.getClient());
      load.preloadStreams(_ -> 2);
      // At a low priority, the cluster may not sustain the rate.
      load.setMaxInFlightCount(STREAM_COUNT);
      load.startOpenLoop(STEPS_PER_SECOND);
      cluster.restartFirstNode();
      await(deploys.deployTakeover(Examples.getReleaseJar("counter-v2")));
      sendHttpRequests(cluster.getFirstAddress());
      mix.sendBursts(MIX_BURST_COUNT);
      cluster.switchLeader();
      mix.sendBursts(MIX_BURST_COUNT);
      load.preloadStreams(_ -> 20);
      load.auditHistories(new StoreHistoryReader(cluster.getClient()));
    }
  }
}
