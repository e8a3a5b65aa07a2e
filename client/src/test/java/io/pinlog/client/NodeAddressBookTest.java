package io.pinlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.NodeInfo;
import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The addresses are only compared, and are reserved for documentation. */
final class NodeAddressBookTest {
  private static final String ADDRESS = "db1:7400";
  private static final InetAddress OLD_IP = InetAddresses.forString("192.0.2.1");
  private static final InetAddress NEW_IP = InetAddresses.forString("192.0.2.2");
  private static final InetAddress TRANSLATED_IP = InetAddresses.forString("198.51.100.1");

  private final NodeAddressBook book = new NodeAddressBook();

  @Test
  void publishedAddressPrecedesACachedLookup() {
    publishIp(OLD_IP);
    publishIp(NEW_IP);
    assertThat(book.selectIps(ADDRESS, List.of(OLD_IP))).containsExactly(NEW_IP, OLD_IP);
  }

  @Test
  void publishedAddressReplacesACachedFailure() {
    book.selectIps(ADDRESS, List.of(OLD_IP));
    publishIp(OLD_IP);
    publishIp(NEW_IP);
    assertThat(book.selectIps(ADDRESS, List.of())).containsExactly(NEW_IP);
  }

  @Test
  void lookupThatIsNewerThanTheMapIsUsed() {
    publishIp(OLD_IP);
    book.selectIps(ADDRESS, List.of(OLD_IP));
    assertThat(book.selectIps(ADDRESS, List.of(NEW_IP))).containsExactly(NEW_IP);
  }

  @Test
  void clientBehindAddressTranslationIgnoresThePublishedAddresses() {
    publishIp(OLD_IP);
    book.selectIps(ADDRESS, List.of(TRANSLATED_IP));
    publishIp(NEW_IP);
    assertThat(book.selectIps(ADDRESS, List.of(TRANSLATED_IP))).containsExactly(TRANSLATED_IP);
    assertThat(book.selectIps(ADDRESS, List.of())).isEmpty();
  }

  private void publishIp(InetAddress ip) {
    book.applyClusterMap(
        ClusterMap.newBuilder()
            .addNodes(NodeInfo.newBuilder().setAddress(ADDRESS).setIpAddress(ip.getHostAddress()))
            .build());
  }
}
