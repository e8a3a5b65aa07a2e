package io.pinlog.server.node;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Addresses;
import io.pinlog.server.security.NodeSecurity;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a node.
 *
 * @param clusterIdFile outside {@code dataDirectory}, for the ID of the only cluster that it may
 *     join
 * @param listenAddress the HOST:PORT to bind
 * @param advertisedAddress the HOST:PORT at which peers and clients reach the node
 * @param security null if the node is not secured
 * @param insecure allows a {@code listenAddress} other than loopback without {@code security}
 * @param allowedHosts names that HTTP requests may use in addition to those of the two addresses
 * @param memoryBytes the heap from which the limits of the stores are derived
 */
public record NodeConfig(
    Path dataDirectory,
    Path clusterIdFile,
    String listenAddress,
    String advertisedAddress,
    List<String> seedAddresses,
    String zone,
    @Nullable NodeSecurity security,
    boolean insecure,
    List<String> allowedHosts,
    long memoryBytes) {

  /** Resolves the address to bind, and refuses one that would expose the node unintentionally. */
  InetSocketAddress resolveListenAddress() {
    HostAndPort listen = Addresses.parseAddress(listenAddress);
    HostAndPort advertised = Addresses.parseAddress(advertisedAddress);
    InetSocketAddress resolved = new InetSocketAddress(listen.getHost(), listen.getPort());
    if (resolved.isUnresolved()) {
      throw createError("Cannot resolve the host of --listen " + listenAddress);
    }
    if (security != null && insecure) {
      throw createError("Expected --security-dir or --insecure, found both");
    }
    if (!resolved.getAddress().isLoopbackAddress() && security == null && !insecure) {
      throw createError(
          "--listen "
              + listenAddress
              + " is not a loopback address, and a deploy runs code on this machine. Pass"
              + " --security-dir (see `pinlog security init`), or --insecure if the network is trusted");
    }
    if (listen.getPort() == 0 || advertised.getPort() == 0) {
      throw createError("Expected a port in 1..65535 in --listen and --advertise, found 0");
    }
    if (InetAddresses.isInetAddress(advertised.getHost())
        && InetAddress.ofLiteral(advertised.getHost()).isAnyLocalAddress()) {
      throw createError(
          "Peers cannot connect to %s; pass --advertise HOST:PORT".formatted(advertisedAddress));
    }
    return resolved;
  }

  private static PinlogException createError(String message) {
    return new PinlogException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
