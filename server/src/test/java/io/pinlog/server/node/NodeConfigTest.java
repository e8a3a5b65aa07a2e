package io.pinlog.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.PinlogException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks addresses without opening a socket. */
class NodeConfigTest {
  @ParameterizedTest
  @CsvSource({
    "127.0.0.1:7400, 127.0.0.1:7400, false",
    "localhost:7400, localhost:7400, false",
    "[::1]:7400, [::1]:7400, false",
    "192.0.2.1:7400, 192.0.2.1:7400, true",
    "0.0.0.0:7400, store-a:7400, true"
  })
  void acceptsAddress(String listen, String advertised, boolean insecure) {
    assertThat(resolveAddress(listen, advertised, insecure).getPort()).isEqualTo(7400);
  }

  @ParameterizedTest
  @CsvSource({
    "0.0.0.0:7400, 127.0.0.1:7400, false, --insecure",
    "[::]:7400, 127.0.0.1:7400, false, --insecure",
    "192.0.2.1:7400, 127.0.0.1:7400, false, --insecure",
    "0.0.0.0:7400, 0.0.0.0:7400, true, --advertise",
    "127.0.0.1:0, 127.0.0.1:0, false, 1..65535",
    "127.0.0.1, 127.0.0.1, false, HOST:PORT",
    ":7400, :7400, false, HOST:PORT",
    "127.0.0.1:70000, 127.0.0.1:7400, false, HOST:PORT",
    "http://127.0.0.1:7400, 127.0.0.1:7400, false, HOST:PORT"
  })
  void refusesAddress(String listen, String advertised, boolean insecure, String messagePart) {
    assertThatThrownBy(() -> resolveAddress(listen, advertised, insecure))
        .isInstanceOf(PinlogException.class)
        .hasMessageContaining(messagePart);
  }

  private static InetSocketAddress resolveAddress(
      String listen, String advertised, boolean insecure) {
    return new NodeConfig(
            Path.of("unused"),
            Path.of("unused-id"),
            listen,
            advertised,
            List.of(),
            "",
            null,
            insecure,
            List.of(),
            0)
        .resolveListenAddress();
  }
}
