package io.pinlog.client;

import com.google.common.net.InetAddresses;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.NodeInfo;
import java.net.InetAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Corrects host name lookups with the IP addresses that the nodes publish in the cluster map. The
 * JVM caches a lookup for 30 s, and a library must not change that for its application.
 *
 * <p>A published address is used only once the name has resolved to one, which shows that this
 * process reaches the node without address translation. Thread-safe.
 */
final class NodeAddressBook {
  private static final class Entry {
    final Set<InetAddress> formerIps = new HashSet<>();
    @Nullable InetAddress publishedIp;
    List<InetAddress> resolvedIps = List.of();
    boolean confirmed;

    void updateConfirmation() {
      confirmed |= resolvedIps.stream().anyMatch(ip -> ip.equals(publishedIp));
    }
  }

  private final Map<String, Entry> entries = new HashMap<>();

  synchronized void applyClusterMap(ClusterMap map) {
    for (NodeInfo node : map.getNodesList()) {
      if (InetAddresses.isInetAddress(node.getIpAddress())) {
        InetAddress ip = InetAddresses.forString(node.getIpAddress());
        Entry entry = entries.computeIfAbsent(node.getAddress(), key -> new Entry());
        if (entry.publishedIp != null) {
          entry.formerIps.add(entry.publishedIp);
        }
        entry.formerIps.remove(ip);
        entry.publishedIp = ip;
        entry.updateConfirmation();
      }
    }
  }

  /**
   * Returns the IP addresses to try, in order.
   *
   * @param resolvedIps the result of a lookup, or empty if it has failed
   */
  synchronized List<InetAddress> selectIps(String address, List<InetAddress> resolvedIps) {
    Entry entry = entries.computeIfAbsent(address, key -> new Entry());
    if (!resolvedIps.isEmpty()) {
      entry.resolvedIps = resolvedIps;
      entry.updateConfirmation();
    }
    InetAddress publishedIp = entry.publishedIp;
    boolean outdated = resolvedIps.isEmpty() || !Collections.disjoint(resolvedIps, entry.formerIps);
    return publishedIp != null && outdated && (entry.confirmed || !resolvedIps.isEmpty())
        ? Stream.concat(Stream.of(publishedIp), resolvedIps.stream()).distinct().toList()
        : resolvedIps;
  }
}
