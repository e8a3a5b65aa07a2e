package io.pinlog.local.cluster;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.Iterables;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.JvmOptions;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.InitializeCluster;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.client.Addresses;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Credentials;
import io.pinlog.client.PinlogClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A cluster of node processes on this machine. Unless {@link #detach} is called, the nodes are
 * killed on close and when this process exits. Methods block.
 */
public final class LocalCluster implements AutoCloseable {
  private static final String WORKER_OPTIONS_VARIABLE = "PINLOG_WORKER_JAVA_OPTIONS";
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final String HOST = "127.0.0.1";

  private final Path directory;
  private final List<LocalNode> nodes;
  private final Credentials credentials;
  private final Thread shutdownHook = new Thread(this::killNodes);

  private LocalCluster(Path directory, List<LocalNode> nodes, Credentials credentials) {
    this.credentials = credentials;
    this.directory = directory;
    this.nodes = new CopyOnWriteArrayList<>(nodes);
  }

  /** Creates a cluster, or restarts the one in the directory, and returns when it is ready. */
  public static LocalCluster start(LocalClusterOptions options) {
    List<LocalNode> storedNodes =
        ClusterFile.existsIn(options.directory)
            ? loadNodes(options.directory, options.environment)
            : createNodes(options);
    if (storedNodes.size() != options.nodeCount) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Directory %s: expected a cluster of %d nodes, found one of %d"
              .formatted(options.directory, options.nodeCount, storedNodes.size()));
    }
    List<LocalNode> nodes =
        IntStream.range(0, storedNodes.size())
            .mapToObj(index -> useCurrentBuild(storedNodes.get(index), index, options))
            .toList();
    List<LocalNode> stoppedNodes = nodes.stream().filter(node -> !node.isRunning()).toList();
    stoppedNodes.forEach(LocalCluster::checkPortIsFree);
    stoppedNodes.forEach(node -> node.setBuildDirectory(options.buildDirectory));
    // A failed start kills only the nodes that it started.
    LocalCluster startedPart =
        new LocalCluster(options.directory, stoppedNodes, options.credentials);
    LocalCluster cluster = new LocalCluster(options.directory, nodes, options.credentials);
    Runtime.getRuntime().addShutdownHook(startedPart.shutdownHook);
    try (PinlogClient client = cluster.connectClient()) {
      stoppedNodes.forEach(LocalNode::start);
      cluster.waitForNodes(nodes, "listen", () -> nodes.stream().allMatch(LocalNode::isLive));
      await(
          new ClusterClient(client.withTimeout(READY_TIMEOUT))
              .initializeCluster(
                  InitializeCluster.newBuilder()
                      .setReplicationFactor(options.replicaCount)
                      .setPartitionCount(options.partitionCount)
                      .setMinNodeCount(options.nodeCount)
                      .build()));
      cluster.waitUntilHealthy();
      cluster.writeClusterFile(client);
    } catch (RuntimeException e) {
      startedPart.close();
      throw e;
    }
    Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
    startedPart.detach();
    return cluster;
  }

  /** Stops the cluster in {@code directory}, and returns the count of nodes that were running. */
  public static int stopCluster(Path directory) {
    List<LocalNode> runningNodes =
        loadNodes(directory, Map.of()).stream().filter(LocalNode::isRunning).toList();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      runningNodes.forEach(node -> executor.execute(node::stop));
    }
    return runningNodes.size();
  }

  public Path getDirectory() {
    return directory;
  }

  public List<LocalNode> getNodes() {
    return List.copyOf(nodes);
  }

  /**
   * Starts a node with the options and the zone of {@code template}, on a free port and without a
   * proxy. Does not wait for it to join.
   */
  public LocalNode addNode(LocalNode template) {
    LocalNode node =
        template.createCopy(
            HOST + ":" + FreePorts.reservePort(), directory.resolve("node-" + (nodes.size() + 1)));
    nodes.add(node);
    node.start();
    return node;
  }

  /** Waits until the cluster has {@code nodeCount} members, and then until it is healthy. */
  public void waitForNodeCount(int nodeCount) {
    try (PinlogClient client = connectClient()) {
      waitForNodes(
          nodes.stream().filter(LocalNode::isRunning).toList(),
          "join",
          () -> await(new ClusterClient(client).getClusterMap()).getNodesCount() == nodeCount);
    }
    waitUntilHealthy();
  }

  public LocalNode getNode(int index) {
    return nodes.get(index);
  }

  /** Returns every node's address, comma-separated. */
  public String getAddresses() {
    return nodes.stream().map(LocalNode::getAddress).collect(Collectors.joining(","));
  }

  public PinlogClient connectClient() {
    return PinlogClient.newBuilder(getAddresses()).setCredentials(credentials).build();
  }

  /** Waits until every node is ready, every replica has recovered and the leaders are balanced. */
  public void waitUntilHealthy() {
    try (PinlogClient client = connectClient()) {
      waitForNodes(
          nodes.stream().filter(LocalNode::isRunning).toList(),
          "become healthy",
          () -> {
            ClusterStatus status =
                await(new ClusterClient(client.withTimeout(READY_TIMEOUT)).getStatus());
            return status.getHealthy() && status.getBalanced();
          });
    }
  }

  /** Returns the node that is serving as the leader of the group, if one responds. */
  public Optional<LocalNode> findLeader(int groupId) {
    try (PinlogClient client = connectClient()) {
      return nodes.stream().filter(node -> isServing(client, node, groupId)).findFirst();
    }
  }

  /** Leaves the nodes running after this process exits. */
  public void detach() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  @Override
  public void close() {
    killNodes();
    detach();
  }

  private void killNodes() {
    nodes.forEach(LocalNode::killPermanently);
  }

  private void waitForNodes(List<LocalNode> runningNodes, String goal, BooleanSupplier condition) {
    BooleanSupplier checkedCondition =
        () -> {
          for (LocalNode node : runningNodes) {
            if (!node.isRunning()) {
              throw new PinlogException(
                  ErrorCode.UNAVAILABLE,
                  "Node %s exited. The end of %s:\n%s"
                      .formatted(node.getAddress(), node.getLogFile(), node.readLogTail(30)));
            }
          }
          return condition.getAsBoolean();
        };
    if (!Polling.waitUntil(checkedCondition, READY_TIMEOUT)) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "The nodes did not %s within %d s. Their logs are in %s"
              .formatted(goal, READY_TIMEOUT.toSeconds(), directory));
    }
  }

  private void writeClusterFile(PinlogClient client) {
    List<ClusterFile.Node> entries = new ArrayList<>();
    for (LocalNode node : nodes) {
      entries.add(
          new ClusterFile.Node(
              ClusterMaps.formatNodeId(
                  getNodeStatus(client, node, READY_TIMEOUT).getNode().getNodeId()),
              node.getAddress(),
              node.getAddress(),
              node.findStoreProcess().orElseThrow().pid(),
              node.getDataDirectory().toString(),
              node.getCommand()));
    }
    new ClusterFile(entries).writeTo(directory);
  }

  private static boolean isServing(PinlogClient client, LocalNode node, int groupId) {
    try {
      return getNodeStatus(client, node, STATUS_TIMEOUT).getReplicasList().stream()
          .anyMatch(replica -> replica.getGroupId() == groupId && replica.getServing());
    } catch (PinlogException e) {
      return false;
    }
  }

  private static NodeStatus getNodeStatus(PinlogClient client, LocalNode node, Duration timeout) {
    return await(
        new ClusterClient(request -> client.executeOnNode(node.getAddress(), request, timeout))
            .getNodeStatus());
  }

  private static void checkPortIsFree(LocalNode node) {
    if (!FreePorts.isFree(Addresses.parseAddress(node.getAddress()).getPort())) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Address %s is in use. Free it, or choose another --base-port"
              .formatted(node.getAddress()));
    }
  }

  private static List<LocalNode> loadNodes(Path directory, Map<String, String> environment) {
    List<LocalNode> nodes =
        ClusterFile.readFrom(directory).nodes().stream()
            .map(node -> loadNode(directory, node, environment))
            .toList();
    nodes.forEach(LocalNode::attachToRunningStore);
    return nodes;
  }

  /** The stored paths name another directory if {@code directory} was copied or moved. */
  private static LocalNode loadNode(
      Path directory, ClusterFile.Node node, Map<String, String> environment) {
    Path storedPath = Path.of(node.dataDirectory());
    Path path = directory.toAbsolutePath().normalize().resolve(storedPath.getFileName());
    try {
      // A running node is found by the stored spelling of its path.
      if (Files.exists(storedPath.getParent())
          && Files.isSameFile(storedPath.getParent(), directory)) {
        path = storedPath;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<String> command = new ArrayList<>(node.command());
    command.set(command.indexOf("--data-dir") + 1, path.toString());
    int securityIndex = command.indexOf("--security-dir") + 1;
    if (securityIndex > 0 && !path.equals(storedPath)) {
      Path original = storedPath.resolve("..").toAbsolutePath().normalize();
      Path securityDirectory = Path.of(command.get(securityIndex)).normalize();
      if (securityDirectory.startsWith(original)) {
        command.set(
            securityIndex, path.resolveSibling(original.relativize(securityDirectory)).toString());
      }
    }
    return new LocalNode(node.address(), path, command, environment);
  }

  private static List<LocalNode> createNodes(LocalClusterOptions options) {
    if (options.nodeCount < 1) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a node count of at least 1, found " + options.nodeCount);
    }
    try {
      Files.createDirectories(options.directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<String> addresses =
        IntStream.range(0, options.nodeCount)
            .map(
                index -> options.basePort == 0 ? FreePorts.reservePort() : options.basePort + index)
            .mapToObj(port -> HOST + ":" + port)
            .toList();
    List<String> advertisedAddresses =
        addresses.stream().map(options.advertisedAddressMapper).toList();
    List<LocalNode> nodes = new ArrayList<>();
    for (int index = 0; index < addresses.size(); index++) {
      Path dataDirectory = options.directory.resolve("node-" + (index + 1));
      List<String> arguments =
          new ArrayList<>(List.of("node", "--data-dir", dataDirectory.toString()));
      arguments.addAll(List.of("--listen", addresses.get(index)));
      arguments.addAll(List.of("--advertise", advertisedAddresses.get(index)));
      arguments.addAll(
          List.of(
              "--join", String.join(",", Iterables.limit(advertisedAddresses, options.seedCount))));
      if (options.zoneCount > 0) {
        arguments.addAll(List.of("--zone", "zone-" + index % options.zoneCount));
      }
      arguments.addAll(options.nodeArguments);
      List<String> command = createCommand(options, index, arguments);
      nodes.add(new LocalNode(addresses.get(index), dataDirectory, command, options.environment));
    }
    return List.copyOf(nodes);
  }

  /** A stored command names the JDK, the JARs and the JVM options of the build that wrote it. */
  private static LocalNode useCurrentBuild(LocalNode node, int index, LocalClusterOptions options) {
    if (node.isRunning()) {
      return node;
    }
    List<String> command = node.getCommand();
    List<String> arguments =
        command.subList(command.indexOf(Processes.MAIN_CLASS) + 1, command.size());
    return new LocalNode(
        node.getAddress(),
        node.getDataDirectory(),
        createCommand(options, index, arguments),
        options.environment);
  }

  private static List<String> createCommand(
      LocalClusterOptions options, int index, List<String> arguments) {
    List<String> javaOptions = new ArrayList<>(JvmOptions.readNodeOptions());
    if (arguments.contains("--in-process-worker")) {
      javaOptions.add("-XX:-ExitOnOutOfMemoryError"); // As in scripts/lib/run-java.sh.
    }
    List<String> commandPrefix = new ArrayList<>(options.commandPrefix);
    if (options.smallJvms) {
      List<String> smallOptions = SmallJvms.createNodeOptions(options.nodeCount);
      javaOptions.addAll(smallOptions);
      // The variable is part of the command, so that it applies after a restart too.
      String workerOptions =
          options.environment.getOrDefault(
              WORKER_OPTIONS_VARIABLE, System.getenv().getOrDefault(WORKER_OPTIONS_VARIABLE, ""));
      commandPrefix.add("env");
      commandPrefix.add(
          "%s=%s %s"
              .formatted(WORKER_OPTIONS_VARIABLE, String.join(" ", smallOptions), workerOptions));
    }
    javaOptions.addAll(options.javaOptions);
    List<String> command = new ArrayList<>(options.commandPrefixFactory.apply(index));
    command.addAll(commandPrefix);
    command.addAll(Processes.createPinlogCommand(javaOptions, arguments));
    return command;
  }
}
