package io.pinlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ArgumentEncodingTest {
  @ParameterizedTest
  @CsvSource({"\\xef\\xbf\\xbd, 0", "\\xe9, 2", "\\xef\\xbf\\xbd\\xe9, 2"})
  void refusesOnlyUndecodableBytes(String escapedKey, int expectedExitCode) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                "bash",
                "-c",
                "exec \"$0\" -Xmx128m -cp \"$1\" io.pinlog.cli.Main stream read --help $'order/%s' --address ''"
                    .formatted(escapedKey),
                System.getProperty("java.home") + "/bin/java",
                System.getProperty("java.class.path"))
            .redirectErrorStream(true);
    builder.environment().put("LC_ALL", "C.UTF-8");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as("%s", output).isEqualTo(expectedExitCode);
    assertThat(output).contains(expectedExitCode == 0 ? "Usage" : "undecodable bytes");
  }
}
