package io.pinlog.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.auto.service.AutoService;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.pinlog.api.JvmOptions;
import io.pinlog.cli.Main;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.cli.warmup.ScratchLogFilter;
import io.pinlog.server.security.NodeSecurity;
import io.pinlog.worker.Worker;
import io.pinlog.worker.WorkerConfig;
import io.pinlog.worker.environment.NodeSecrets;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The worker process, which only a node starts. It exits when its standard input ends. Each line of
 * that input is the address and the socket of a scratch node, to which it attaches another worker.
 */
@AutoService(TopLevelCommand.class)
@Command(name = "worker", hidden = true, description = "Run a node's worker.")
public final class WorkerCommand implements TopLevelCommand, Callable<Integer> {
  private static final String JAVA_OPTIONS_VARIABLE = "PINLOG_WORKER_JAVA_OPTIONS";

  @Option(names = "--node", required = true, paramLabel = "HOST:PORT")
  private String nodeAddress = "";

  @Option(names = "--link", required = true, paramLabel = "SOCKET")
  private Path linkSocket = Path.of("");

  @Option(names = "--step-timeout-ms", required = true)
  private int stepTimeoutMs;

  @Option(names = "--security-dir")
  private @Nullable Path securityDirectory;

  /** Returns the command line of a worker that uses this process's JVM and class path. */
  static List<String> createCommand(
      String nodeAddress,
      Path linkSocket,
      String heapSize,
      int stepTimeoutMs,
      @Nullable Path securityDirectory) {
    List<String> command = new ArrayList<>(JvmOptions.createJavaCommand());
    command.add("-Xmx" + heapSize);
    command.addAll(JvmOptions.readNodeOptions());
    command.addAll(JvmOptions.readWorkerOptions());
    command.add("-XX:ActiveProcessorCount=" + Runtime.getRuntime().availableProcessors());
    Splitter.on(CharMatcher.whitespace())
        .omitEmptyStrings()
        .split(System.getenv().getOrDefault(JAVA_OPTIONS_VARIABLE, ""))
        .forEach(command::add);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(List.of("worker", "--node", nodeAddress, "--step-timeout-ms=" + stepTimeoutMs));
    command.add("--link=" + linkSocket);
    if (securityDirectory != null) {
      command.add("--security-dir=" + securityDirectory);
    }
    return command;
  }

  @Override
  public Integer call() throws IOException {
    // Workflow code must not be able to close or consume the pipe from the store process.
    InputStream storePipe = System.in;
    System.setIn(InputStream.nullInputStream());
    NodeSecrets.redactStandardStreams();
    Worker worker = startWorker(nodeAddress, linkSocket);
    // The node starts a new worker process.
    worker.getRestartRequest().whenComplete((_, _) -> Runtime.getRuntime().halt(1));
    Runtime.getRuntime().addShutdownHook(new Thread(worker::close, "worker-shutdown"));
    try {
      new BufferedReader(new InputStreamReader(storePipe, UTF_8))
          .lines()
          .forEach(line -> Thread.startVirtualThread(() -> runScratchWorker(line)));
    } finally {
      // The store has died. Shutdown hooks are skipped, because workflow code can block them.
      Runtime.getRuntime().halt(1);
    }
    return 1;
  }

  /** Returns when the scratch node has stopped. */
  private void runScratchWorker(String line) {
    List<String> fields = Splitter.on(' ').limit(2).splitToList(line);
    try (ScratchLogFilter _ = new ScratchLogFilter();
        Worker worker = startWorker(fields.get(0), Path.of(fields.get(1)))) {
      worker.getRestartRequest().join();
    } catch (IOException e) {
      LoggerFactory.getLogger(WorkerCommand.class).warn("Cannot attach to a scratch node", e);
    }
  }

  private Worker startWorker(String address, Path socket) throws IOException {
    return Worker.start(
        WorkerConfig.createForProcess(address, Duration.ofMillis(stepTimeoutMs)),
        socket,
        NodeSecurity.getCredentials(
            securityDirectory == null ? null : new NodeSecurity(securityDirectory)));
  }
}
