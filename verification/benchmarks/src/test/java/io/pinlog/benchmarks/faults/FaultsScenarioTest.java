package io.pinlog.benchmarks.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class FaultsScenarioTest {
  @Test
  void importNeedsEveryNodeOnLoopback() throws IOException {
    assertThat(FaultsScenario.areLoopbackAddresses("127.0.0.1:7400,[::1]:7401")).isTrue();
    // An address literal is only parsed, and this one is reserved for documentation.
    assertThat(FaultsScenario.areLoopbackAddresses("127.0.0.1:7400,192.0.2.1:7400")).isFalse();
  }
}
