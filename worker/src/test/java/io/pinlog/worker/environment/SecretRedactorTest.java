package io.pinlog.worker.environment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecretRedactorTest {
  private static final String URL =
      "https://ann:p%40ssw0rd@bank.invalid/pay?api_key=k-123456&page=first";

  private final SecretRedactor redactor =
      new SecretRedactor(List.of(URL, "first-line\r\nsecond\"line\n", "4711", ""));

  @ParameterizedTest
  @ValueSource(
      strings = {URL, "p%40ssw0rd", "p@ssw0rd", "k-123456", "first-line", "second\\\"line", "4711"})
  void redactsValuesAndTheirCredentials(String secret) {
    assertThat(redactor.redactText("found " + secret + ".")).isEqualTo("found [redacted].");
  }

  @Test
  void keepsOtherText() {
    String text = "bank.invalid refused the first request at 1747110000";
    assertThat(redactor.redactText(text)).isEqualTo(text);
  }

  @Test
  void redactsASecretThatSpansWrites() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrintStream stream = redactor.redactStream(new PrintStream(output, false, UTF_8));
    stream.print("clé k-123");
    stream.flush();
    stream.print("456\n");
    assertThat(output.toString(UTF_8)).isEqualTo("clé [redacted]\n");
  }
}
