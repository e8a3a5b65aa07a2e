package io.pinlog.client;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.common.net.HostSpecifier;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import io.grpc.netty.NettyChannelBuilder;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import java.util.List;

/** Parses {@code HOST:PORT} addresses and configures gRPC channels to them. */
public final class Addresses {
  /** The HTTP/2 window of clients and servers, large enough for a batch in flight on a LAN. */
  public static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

  private Addresses() {}

  public static HostAndPort parseAddress(String address) {
    try {
      HostAndPort parsed = HostAndPort.fromString(address).requireBracketsForIPv6();
      String host = parsed.getHost();
      if (parsed.hasPort() && (HostSpecifier.isValid(host) || InternetDomainName.isValid(host))) {
        return parsed;
      }
      throw new IllegalArgumentException("Invalid host or missing port");
    } catch (IllegalArgumentException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected an address of the form HOST:PORT, found \"%.200s\"".formatted(address),
          e);
    }
  }

  /** Splits and validates a comma-separated list. Whitespace and empty items are ignored. */
  public static List<String> splitAddresses(String addresses) {
    List<String> items = Splitter.on(',').trimResults().omitEmptyStrings().splitToList(addresses);
    items.forEach(Addresses::parseAddress);
    return items;
  }

  public static NettyChannelBuilder createChannelBuilder(String address) {
    return createChannelBuilder(address, Credentials.NONE);
  }

  /** Every channel to a node starts here. */
  public static NettyChannelBuilder createChannelBuilder(String address, Credentials credentials) {
    return credentials
        .configureChannel(selectResolver(parseAddress(address)))
        .proxyDetector(target -> null)
        .disableRetry()
        .disableServiceConfigLookUp()
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .maxInboundMessageSize(Protocol.MAX_MESSAGE_BYTES);
  }

  private static NettyChannelBuilder selectResolver(HostAndPort address) {
    return InetAddresses.isInetAddress(address.getHost())
        ? NettyChannelBuilder.forAddress(address.getHost(), address.getPort())
        : NettyChannelBuilder.forTarget(HostResolverProvider.createTarget(address));
  }
}
