package io.pinlog.server.node;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Addresses;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * The settings of a node.
 *
 * @param listenAddress the HOST:PORT to bind
 * @param advertisedAddress the HOST:PORT at which peers and clients reach the node
 * @param insecure allows a {@code listenAddress} other than loopback
 * @param allowedHosts names that HTTP requests may use in addition to those of the two addresses
 */
public record NodeConfig(
    Path dataDirectory,
    String listenAddress,
    String advertisedAddress,
    List<String> seedAddresses,
    String zone,
    boolean insecure,
    List<String> allowedHosts) {

  /** Resolves the address to bind, and refuses one that would expose the node unintentionally. */
  InetSocketAddress resolveListenAddress() {
    HostAndPort listen = Addresses.parseAddress(listenAddress);
    HostAndPort advertised = Addresses.parseAddress(advertisedAddress);
    InetSocketAddress resolved = new InetSocketAddress(listen.getHost(), listen.getPort());
    if (resolved.isUnresolved()) {
      throw createError("Cannot resolve the host of --listen " + listenAddress);
    }
    if (!resolved.getAddress().isLoopbackAddress() && !insecure) {
      throw createError(
          "--listen "
              + listenAddress
              + " is not a loopback address. Connections are not authenticated, and a deploy runs"
              + " code on this machine; pass --insecure if the network is trusted");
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
