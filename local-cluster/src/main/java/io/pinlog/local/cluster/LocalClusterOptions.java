package io.pinlog.local.cluster;

import io.pinlog.client.Credentials;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** How to start the nodes of a {@link LocalCluster}. */
public final class LocalClusterOptions {
  final Path directory;
  final List<String> commandPrefix = new ArrayList<>();
  final List<String> javaOptions = new ArrayList<>(List.of("-Xmx1g"));
  final List<String> nodeArguments = new ArrayList<>();
  final Map<String, String> environment = new HashMap<>();
  int nodeCount = 3;
  int zoneCount;
  int seedCount = Integer.MAX_VALUE;
  IntFunction<List<String>> commandPrefixFactory = _ -> List.of();
  @Nullable Path buildDirectory;
  int basePort;
  int partitionCount;
  int replicaCount;
  boolean smallJvms;
  Credentials credentials = Credentials.NONE;
  UnaryOperator<String> advertisedAddressMapper = UnaryOperator.identity();

  public LocalClusterOptions(Path directory) {
    this.directory = directory.toAbsolutePath().normalize();
  }

  public Path getDirectory() {
    return directory;
  }

  public LocalClusterOptions setNodeCount(int nodeCount) {
    this.nodeCount = nodeCount;
    return this;
  }

  /** See {@link LocalNode#setBuildDirectory}. */
  public LocalClusterOptions setBuildDirectory(@Nullable Path buildDirectory) {
    this.buildDirectory = buildDirectory;
    return this;
  }

  /** Assigns the nodes to this many zones in turn. With 0, the default, they have no zone. */
  public LocalClusterOptions setZoneCount(int zoneCount) {
    this.zoneCount = zoneCount;
    return this;
  }

  /** Lists only this many nodes in {@code --join}, instead of all. */
  public LocalClusterOptions setSeedCount(int seedCount) {
    this.seedCount = seedCount;
    return this;
  }

  /** Node {@code i} listens on {@code basePort + i}. With 0, the default, on a free port. */
  public LocalClusterOptions setBasePort(int basePort) {
    this.basePort = basePort;
    return this;
  }

  /** With 0, the default, the cluster chooses. */
  public LocalClusterOptions setPartitionCount(int partitionCount) {
    this.partitionCount = partitionCount;
    return this;
  }

  /** With 0, the default, the cluster chooses. */
  public LocalClusterOptions setReplicaCount(int replicaCount) {
    this.replicaCount = replicaCount;
    return this;
  }

  /** Runs the stores and workers with the options of {@link SmallJvms}. Not for benchmarks. */
  public LocalClusterOptions setSmallJvms(boolean smallJvms) {
    this.smallJvms = smallJvms;
    return this;
  }

  /** Maps each node's listen address, once, to the address it advertises, such as a proxy's. */
  public LocalClusterOptions setAdvertisedAddressMapper(UnaryOperator<String> mapper) {
    this.advertisedAddressMapper = mapper;
    return this;
  }

  /** Runs each node under a command that executes it in the same process, such as taskset. */
  public LocalClusterOptions addCommandPrefix(String... words) {
    commandPrefix.addAll(List.of(words));
    return this;
  }

  /** Like {@link #addCommandPrefix}, with a prefix for each node index. */
  public LocalClusterOptions setCommandPrefixFactory(IntFunction<List<String>> factory) {
    commandPrefixFactory = factory;
    return this;
  }

  public LocalClusterOptions addJavaOptions(String... options) {
    javaOptions.addAll(List.of(options));
    return this;
  }

  /** Secures the nodes with {@code securityDirectory}. {@code adminCredentials} must fit it. */
  public LocalClusterOptions setSecurity(Path securityDirectory, Credentials adminCredentials) {
    credentials = adminCredentials;
    return addNodeArguments("--security-dir", securityDirectory.toAbsolutePath().toString());
  }

  /** Adds arguments of {@code pinlog node}. */
  public LocalClusterOptions addNodeArguments(String... arguments) {
    nodeArguments.addAll(List.of(arguments));
    return this;
  }

  public LocalClusterOptions putEnvironmentVariable(String name, String value) {
    environment.put(name, value);
    return this;
  }
}
