package io.pinlog.cli.node;

import com.google.auto.service.AutoService;
import io.pinlog.api.JvmOptions;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.cli.TopLevelCommand;
import io.pinlog.cli.imports.RegistryImportMonitor;
import io.pinlog.cli.warmup.OptimizeCommand;
import io.pinlog.cli.warmup.Precompiler;
import io.pinlog.cli.warmup.ScratchWarmUp;
import io.pinlog.client.Addresses;
import io.pinlog.client.Credentials;
import io.pinlog.importer.cutover.FenceWatchdog;
import io.pinlog.importer.cutover.SourceProber;
import io.pinlog.server.leadership.WarmUp;
import io.pinlog.server.membership.ClusterIdFile;
import io.pinlog.server.membership.DataDirectory;
import io.pinlog.server.node.NodeConfig;
import io.pinlog.server.node.NodeServer;
import io.pinlog.server.security.NodeSecurity;
import io.pinlog.server.worker.WorkerLink;
import io.pinlog.server.worker.WorkerSupervisor;
import io.pinlog.worker.Worker;
import io.pinlog.worker.WorkerConfig;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a node in the foreground until the process is terminated. */
@AutoService(TopLevelCommand.class)
@Command(name = "node", description = "Run a node: a store process and its worker.")
public final class NodeCommand implements TopLevelCommand, Callable<Integer> {
  private static final int MIN_STEP_TIMEOUT_MS = 1000;
  private static final long DEFAULT_WARM_UP_SECONDS = 60;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "The node's data directory. It is created if missing.")
  private Path dataDirectory = Path.of("");

  @Option(
      names = "--cluster-id-file",
      paramLabel = "FILE",
      description =
          "Holds the ID of the only cluster that the node may be in, and is written when it joins. Put it on another disk than DIR. Default: DIR.cluster-id.")
  private @Nullable Path clusterIdFile;

  // It is off because it deletes data. Turn it on where volumes outlive their nodes
  // (journal/kubernetes.md).
  @Option(
      names = "--rejoin-if-removed",
      description =
          "If DIR belongs to a node that the cluster has removed, empty it and join as a new node.")
  private boolean rejoinIfRemoved;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The address for gRPC, HTTP and peers. Default: ${DEFAULT-VALUE}.")
  private String listenAddress = Protocol.DEFAULT_ADDRESS;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The address at which peers and clients reach the node. Default: --listen.")
  private String advertisedAddress = "";

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT,...",
      description = "The nodes with which to form a cluster, or through which to join one.")
  private String seedAddresses = "";

  @Option(names = "--zone", paramLabel = "ZONE", description = "The node's failure domain.")
  private String zone = "";

  @Option(
      names = "--security-dir",
      paramLabel = "DIR",
      description =
          "Require TLS and tokens. DIR is this node's directory from `pinlog security init`.")
  private @Nullable Path securityDirectory;

  @Option(
      names = "--insecure",
      description =
          "Allow an address other than loopback without --security-dir. Anyone who can connect"
              + " can read all data and run code.")
  private boolean insecure;

  @Option(
      names = "--allowed-host",
      paramLabel = "NAME",
      split = ",",
      description = "Another name to accept in the HTTP Host header, such as a load balancer's.")
  private List<String> allowedHosts = new ArrayList<>();

  // Saves one JVM per node (journal/worker-link.md). It is off because workflow code that exhausts
  // the heap would then stop the node's replicas too. Turn it on for dense local clusters.
  @Option(
      names = "--in-process-worker",
      description = "Run workflow code in the store process. Saves memory, loses isolation.")
  private boolean inProcessWorker;

  @Option(
      names = "--worker-heap",
      paramLabel = "SIZE",
      description = "The worker's maximum heap, such as 512m or 4g. Default: ${DEFAULT-VALUE}.")
  private String workerHeap = "1g";

  @Option(
      names = "--step-timeout-ms",
      paramLabel = "MILLISECONDS",
      description =
          "The time limit of workflow logic for one event. Use one value on all nodes."
              + " Default: ${DEFAULT-VALUE}.")
  private int stepTimeoutMs = 5000;

  private final CompletableFuture<NodeServer> startedServer = new CompletableFuture<>();

  @Override
  public Integer call() throws InterruptedException {
    // Replicas store formatted messages, whose digits must be the same on every node.
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT);
    if (!workerHeap.matches("(?i)[1-9][0-9]*([0-9]m|g)")) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a --worker-heap such as 512m or 4g, found \"%s\"".formatted(workerHeap));
    }
    if (stepTimeoutMs < MIN_STEP_TIMEOUT_MS) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a --step-timeout-ms of at least %d, found %d"
              .formatted(MIN_STEP_TIMEOUT_MS, stepTimeoutMs));
    }
    NodeConfig config =
        new NodeConfig(
            dataDirectory,
            clusterIdFile == null ? ClusterIdFile.getDefaultPath(dataDirectory) : clusterIdFile,
            listenAddress,
            advertisedAddress.isEmpty() ? listenAddress : advertisedAddress,
            Addresses.splitAddresses(seedAddresses),
            zone,
            securityDirectory == null ? null : new NodeSecurity(securityDirectory),
            insecure,
            allowedHosts,
            Runtime.getRuntime().maxMemory());
    // A server uses its restart tokens as soon as it has started, and must then store new ones.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (startedServer.isDone()) {
                    startedServer.resultNow().close();
                  }
                },
                "node-shutdown"));
    NodeServer server = startServer(config);
    Supplier<String> clusterId = () -> server.getClusterNode().getClusterMap().getClusterId();
    server.addResource(
        FenceWatchdog.start(server.getClient(), clusterId, server.getClusterNode()::getLedGroups));
    server.addResource(
        SourceProber.start(
            server.getClient(),
            clusterId,
            server.getClusterNode().getNodeId(),
            server.getClusterNode()::getConfigurationIndexes));
    OptimizeCommand.scheduleIfMissing();
    ThreadClassifier.startClassifier();
    if (!inProcessWorker) {
      StoreHeap.raiseFreeRatio();
      ThreadPriorities.lowerStoreThreads();
    }
    Thread.currentThread().join();
    return 0;
  }

  /** After a failure, the worker exits with this process. */
  private NodeServer startServer(NodeConfig config) throws InterruptedException {
    WorkerSupervisor supervisor =
        inProcessWorker
            ? null
            : new WorkerSupervisor(
                () ->
                    WorkerCommand.createCommand(
                        listenAddress,
                        dataDirectory.resolve("releases"),
                        workerHeap,
                        stepTimeoutMs,
                        securityDirectory),
                WorkerSupervisor.DEFAULT_SILENCE_TIMEOUT);
    Precompiler.compileTrainedMethods(
        inProcessWorker ? Precompiler.Role.STORE_AND_WORKER : Precompiler.Role.STORE);
    try {
      if (rejoinIfRemoved) {
        try (DataDirectory directory = DataDirectory.open(dataDirectory)) {
          directory.clearIfBanned();
        }
      }
      startedServer.complete(
          new NodeServer(
              config,
              (address, credentials, link) ->
                  startWorker(config, supervisor, address, credentials, link),
              new RegistryImportMonitor(),
              NodeCommand::haltProcess));
      return startedServer.resultNow();
    } catch (IOException e) {
      // The message of a FileSystemException is often only a path.
      String cause = e instanceof FileSystemException ? e.toString() : e.getMessage();
      throw new PinlogException(ErrorCode.INVALID_ARGUMENT, "Cannot open --data-dir: " + cause, e);
    }
  }

  private AutoCloseable startWorker(
      NodeConfig config,
      @Nullable WorkerSupervisor supervisor,
      String localAddress,
      Credentials credentials,
      WorkerLink link)
      throws IOException {
    if (supervisor == null) {
      configureWarmUp(config, link, this::startInProcessWorker);
      return startInProcessWorker(localAddress, credentials, link);
    }
    var _ =
        startedServer.thenAccept(
            server ->
                supervisor.setLink(
                    () ->
                        WorkerCommand.formatAttachment(
                            localAddress,
                            server.getClusterNode().getReferencedReleases(),
                            link.openSocket()),
                    link::isAvailable));
    link.setCpuTimeSupplier(supervisor::readCpuNanos);
    link.setProcessIdSupplier(supervisor::getProcessId);
    configureWarmUp(
        config,
        link,
        (scratchAddress, _, scratchLink) -> {
          scratchLink.setCpuTimeSupplier(supervisor::readCpuNanos);
          supervisor.sendLine(
              WorkerCommand.formatAttachment(scratchAddress, Set.of(), scratchLink.openSocket()));
          // A scratch worker stops when its link closes.
          return () -> {};
        });
    return supervisor;
  }

  private Worker startInProcessWorker(String localAddress, Credentials credentials, WorkerLink link)
      throws IOException {
    return Worker.start(
        WorkerConfig.createForProcess(localAddress, Duration.ofMillis(stepTimeoutMs)),
        link.openSocket(),
        credentials);
  }

  private void configureWarmUp(
      NodeConfig config, WorkerLink link, NodeServer.WorkerLauncher scratchLauncher)
      throws IOException {
    long maxSeconds = Long.getLong(JvmOptions.WARM_UP_SECONDS_PROPERTY, DEFAULT_WARM_UP_SECONDS);
    if (maxSeconds > 0) {
      WarmUp warmUp =
          new ScratchWarmUp(
              config.dataDirectory().resolve("warm-up"),
              config.security(),
              scratchLauncher,
              Duration.ofSeconds(maxSeconds));
      link.setWarmUp(
          Precompiler.hasPrecompiled()
              ? new PrecompiledWarmUp(
                  warmUp,
                  () -> startedServer.join().getClusterNode().getReferencedReleases().size())
              : warmUp);
    }
  }

  /** Skips the shutdown hook, because after a failed fsync nothing more may be written. */
  private static void haltProcess(Throwable error) {
    try {
      LoggerFactory.getLogger(NodeCommand.class).error("Stopping after a fatal error", error);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
