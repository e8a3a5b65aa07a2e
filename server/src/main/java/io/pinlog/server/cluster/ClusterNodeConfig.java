package io.pinlog.server.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * The settings of one node.
 *
 * @param address the HOST:PORT at which peers and clients reach this node
 * @param seedAddresses the nodes with which to initialize a cluster, or through which to join one
 * @param zone the failure domain; may be empty
 * @param fatalErrorHandler must stop the process; called after a failed fsync or a violated
 *     invariant
 */
public record ClusterNodeConfig(
    Path dataDirectory,
    String address,
    List<String> seedAddresses,
    String zone,
    Consumer<Throwable> fatalErrorHandler) {}
