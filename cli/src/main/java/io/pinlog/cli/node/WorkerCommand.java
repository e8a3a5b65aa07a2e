package io.pinlog.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.auto.service.AutoService;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.JvmOptions;
import io.pinlog.cli.Main;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.cli.warmup.Precompiler;
import io.pinlog.cli.warmup.ScratchLogFilter;
import io.pinlog.server.security.NodeSecurity;
import io.pinlog.worker.Worker;
import io.pinlog.worker.WorkerConfig;
import io.pinlog.worker.environment.NodeSecrets;
import io.pinlog.worker.logic.StoredReleases;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The worker process, which only a node starts. It exits when its standard input ends. Each line of
 * that input is the address and the socket of a node to attach a worker to: first its own, then
 * scratch nodes.
 */
@AutoService(TopLevelCommand.class)
@Command(name = "worker", hidden = true, description = "Run a node's worker.")
public final class WorkerCommand implements TopLevelCommand, Callable<Integer> {
  private static final String JAVA_OPTIONS_VARIABLE = "PINLOG_WORKER_JAVA_OPTIONS";
  private static final Pattern COLLECTOR_OPTION =
      Pattern.compile("-XX:\\+Use(Serial|Parallel|Shenandoah|Z)GC");
  private static final int MAX_INITIAL_RELEASE_COUNT = 16;

  @SuppressWarnings("UnusedVariable") // It identifies the worker in process listings.
  @Option(names = "--node", required = true, paramLabel = "HOST:PORT")
  private String nodeAddress = "";

  @Option(names = "--step-timeout-ms", required = true)
  private int stepTimeoutMs;

  @Option(names = "--security-dir")
  private @Nullable Path securityDirectory;

  /** Returns the command line of a worker that uses this process's JVM and class path. */
  static List<String> createCommand(
      String nodeAddress,
      Path releaseDirectory,
      String heapSize,
      int stepTimeoutMs,
      @Nullable Path securityDirectory) {
    List<String> command = new ArrayList<>(JvmOptions.createJavaCommand());
    command.add("-Xmx" + heapSize);
    command.addAll(JvmOptions.readNodeOptions());
    command.addAll(JvmOptions.readWorkerOptions());
    command.add("-D" + StoredReleases.DIRECTORY_PROPERTY + "=" + releaseDirectory.toAbsolutePath());
    command.add("-XX:ActiveProcessorCount=" + Runtime.getRuntime().availableProcessors());
    // On one core the JVM would select the serial collector, whose full collections take about a
    // second with 1,000 releases (journal/cold-owner.md). It refuses to start with two collectors.
    if (Stream.of(JAVA_OPTIONS_VARIABLE, "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS")
        .map(name -> System.getenv().getOrDefault(name, ""))
        .noneMatch(COLLECTOR_OPTION.asPredicate())) {
      command.add("-XX:+UseG1GC");
    }
    Splitter.on(CharMatcher.whitespace())
        .omitEmptyStrings()
        .split(System.getenv().getOrDefault(JAVA_OPTIONS_VARIABLE, ""))
        .forEach(command::add);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(List.of("worker", "--node", nodeAddress, "--step-timeout-ms=" + stepTimeoutMs));
    if (securityDirectory != null) {
      command.add("--security-dir=" + securityDirectory);
    }
    return command;
  }

  /** Returns the input line that attaches a worker, which first loads some of {@code releases}. */
  static String formatAttachment(String nodeAddress, Set<ByteString> releases, Path linkSocket) {
    return String.join(
        " ",
        nodeAddress,
        releases.stream()
            .limit(MAX_INITIAL_RELEASE_COUNT)
            .map(Hashes::formatHex)
            .collect(Collectors.joining(",")),
        linkSocket.toString());
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    // Workflow code must not be able to close or consume the pipe from the store process.
    BufferedReader storePipe = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    System.setIn(InputStream.nullInputStream());
    NodeSecrets.redactStandardStreams();
    Precompiler.compileTrainedMethods(Precompiler.Role.WORKER);
    ThreadPriorities.lowerCompilerThreads();
    ThreadClassifier.startClassifier();
    HeapPrefaulter.startPrefaulter();
    String firstLine = storePipe.readLine();
    if (firstLine == null) {
      return 1;
    }
    Worker worker = startWorker(firstLine);
    // The node starts a new worker process.
    worker.getRestartRequest().whenComplete((_, _) -> Runtime.getRuntime().halt(1));
    Runtime.getRuntime().addShutdownHook(new Thread(worker::close, "worker-shutdown"));
    try {
      storePipe.lines().forEach(line -> Thread.startVirtualThread(() -> runScratchWorker(line)));
    } finally {
      // The store has died. Shutdown hooks are skipped, because workflow code can block them.
      Runtime.getRuntime().halt(1);
    }
    return 1;
  }

  /** Returns when the scratch node has stopped. */
  private void runScratchWorker(String line) {
    try (ScratchLogFilter _ = new ScratchLogFilter();
        Worker worker = startWorker(line)) {
      worker.getRestartRequest().join();
    } catch (IOException e) {
      LoggerFactory.getLogger(WorkerCommand.class).warn("Cannot attach to a scratch node", e);
    }
  }

  private Worker startWorker(String line) throws IOException {
    List<String> fields = Splitter.on(' ').limit(3).splitToList(line);
    return Worker.start(
        WorkerConfig.createForProcess(fields.get(0), Duration.ofMillis(stepTimeoutMs)),
        Path.of(fields.get(2)),
        NodeSecurity.getCredentials(
            securityDirectory == null ? null : new NodeSecurity(securityDirectory)),
        Splitter.on(',')
            .omitEmptyStrings()
            .splitToStream(fields.get(1))
            .map(ByteString::fromHex)
            .toList());
  }
}
