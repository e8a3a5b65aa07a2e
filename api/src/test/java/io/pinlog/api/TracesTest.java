package io.pinlog.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TracesTest {
  private static final String IDS = "0af7651916cd43dd8448eb211c80319c-f7ad6b7169203331";

  @ParameterizedTest
  @CsvSource({"00-IDS-01, 00-IDS-01", "00-IDS-02, 00-IDS-00", "01-IDS-03-later-field, 00-IDS-01"})
  void validHeaderKeepsItsIdsAndItsSampledFlag(String header, String expected) {
    assertThat(Traces.formatParent(Traces.parseContext(header.replace("IDS", IDS), "")))
        .isEqualTo(expected.replace("IDS", IDS));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "ff-IDS-01",
        "00-IDS-01-later-field",
        "00-IDS-01,00-IDS-01",
        "00-0AF7651916CD43DD8448EB211C80319C-f7ad6b7169203331-01",
        "00-00000000000000000000000000000000-f7ad6b7169203331-01",
        "00-0af7651916cd43dd8448eb211c80319c-0000000000000000-01"
      })
  void invalidHeaderIsIgnored(String header) {
    assertThat(Traces.parseContext(header.replace("IDS", IDS), "a=1")).isNull();
  }

  @Test
  void stateThatIsTooLongOrCouldAddAHeaderIsDropped() {
    assertThat(List.of("a=1,b=2", "a=" + "1".repeat(511), "a=1\r\nHost: other"))
        .extracting(state -> Traces.parseContext("00-" + IDS + "-01", state).getState())
        .containsExactly("a=1,b=2", "", "");
  }
}
