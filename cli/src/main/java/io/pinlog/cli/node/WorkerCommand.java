package io.pinlog.cli.node;

import com.google.auto.service.AutoService;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.pinlog.cli.Main;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.harness.cluster.AotCache;
import io.pinlog.harness.cluster.Processes;
import io.pinlog.server.security.NodeSecurity;
import io.pinlog.worker.Worker;
import io.pinlog.worker.WorkerConfig;
import io.pinlog.worker.environment.NodeSecrets;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The worker process, which only a node starts. It exits when its standard input ends. */
@AutoService(TopLevelCommand.class)
@Command(name = "worker", hidden = true, description = "Run a node's worker.")
public final class WorkerCommand implements TopLevelCommand, Callable<Integer> {
  private static final String JAVA_OPTIONS_VARIABLE = "PINLOG_WORKER_JAVA_OPTIONS";

  /**
   * A state that survives one collection is in the cache, so copying it again only lengthens pauses
   * (journal/step-speed.md). A minimum young generation keeps mixed collections from following each
   * other within 50 ms (journal/takeover.md).
   */
  private static final List<String> COLLECTOR_OPTIONS =
      List.of(
          "-XX:MaxGCPauseMillis=10",
          "-XX:MaxTenuringThreshold=1",
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:G1NewSizePercent=30");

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
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-Xmx" + heapSize);
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.addAll(AotCache.createJavaOptions());
    command.addAll(Processes.NODE_COMPILER_OPTIONS);
    command.addAll(COLLECTOR_OPTIONS);
    command.add(Processes.HUGE_PAGES_OPTION);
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
    Worker worker =
        Worker.start(
            WorkerConfig.createForProcess(nodeAddress, Duration.ofMillis(stepTimeoutMs)),
            linkSocket,
            NodeSecurity.getCredentials(
                securityDirectory == null ? null : new NodeSecurity(securityDirectory)));
    // The node starts a new worker process.
    worker.getRestartRequest().whenComplete((_, _) -> Runtime.getRuntime().halt(1));
    Runtime.getRuntime().addShutdownHook(new Thread(worker::close, "worker-shutdown"));
    try {
      storePipe.transferTo(OutputStream.nullOutputStream());
    } finally {
      // The store has died. Shutdown hooks are skipped, because workflow code can block them.
      Runtime.getRuntime().halt(1);
    }
    return 1;
  }
}
