package io.pinlog.server.membership;

import io.pinlog.client.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * The settings of one node.
 *
 * @param clusterIdFile see {@link ClusterIdFile}
 * @param address the HOST:PORT at which peers and clients reach this node
 * @param seedAddresses the nodes with which to initialize a cluster, or through which to join one
 * @param zone the failure domain; may be empty
 * @param credentials with which the node connects to its peers
 * @param memoryBytes the heap from which the limits of the stores are derived
 * @param fatalErrorHandler must stop the process; called after a failed fsync or a violated
 *     invariant
 */
public record ClusterNodeConfig(
    Path dataDirectory,
    Path clusterIdFile,
    String address,
    List<String> seedAddresses,
    String zone,
    Credentials credentials,
    long memoryBytes,
    Consumer<Throwable> fatalErrorHandler) {
  /** Creates the settings of a node that is not secured. */
  public ClusterNodeConfig(
      Path dataDirectory,
      String address,
      List<String> seedAddresses,
      String zone,
      Consumer<Throwable> fatalErrorHandler) {
    this(
        dataDirectory,
        ClusterIdFile.getDefaultPath(dataDirectory),
        address,
        seedAddresses,
        zone,
        Credentials.NONE,
        Runtime.getRuntime().maxMemory(),
        fatalErrorHandler);
  }
}
