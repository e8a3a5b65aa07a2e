package io.pinlog.worker.environment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Collection;
import java.util.Comparator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Removes secrets from text: each line of a value, and each credential inside a URL, also when
 * URL-encoded or escaped for JSON. Thread-safe.
 */
public final class SecretRedactor {
  private static final String REPLACEMENT = "[redacted]";

  /** Redacting a shorter value would destroy ordinary text, and reveal the value by its context. */
  private static final int MIN_LENGTH = 4;

  /** A shorter value is redacted only where it is not part of a longer word or number. */
  private static final int MIN_SUBSTRING_LENGTH = 8;

  private static final int MAX_LINE_BYTES = 1 << 20;
  private static final Pattern USER_INFO_PASSWORD = Pattern.compile("://[^:/?@]*:(.+)@");
  private static final Pattern CREDENTIAL_PARAMETER =
      Pattern.compile("(?i)(?:password|pwd|secret|token|key|signature|sig)=([^&;\\s]+)");

  private final Pattern secrets;
  private final boolean hasSecrets;

  public SecretRedactor(Collection<String> values) {
    String alternatives =
        values.stream()
            .flatMap(SecretRedactor::listFragments)
            .flatMap(SecretRedactor::listEncodings)
            .filter(text -> text.length() >= MIN_LENGTH)
            .distinct()
            .sorted(Comparator.comparingInt(String::length).reversed())
            .map(
                text ->
                    text.length() >= MIN_SUBSTRING_LENGTH
                        ? Pattern.quote(text)
                        : "(?<!\\p{Alnum})" + Pattern.quote(text) + "(?!\\p{Alnum})")
            .collect(Collectors.joining("|"));
    secrets = Pattern.compile(alternatives);
    hasSecrets = !alternatives.isEmpty();
  }

  public String redactText(String text) {
    return hasSecrets ? secrets.matcher(text).replaceAll(REPLACEMENT) : text;
  }

  /** Returns a stream that writes only whole lines, because a secret may span several writes. */
  public PrintStream redactStream(PrintStream target) {
    if (!hasSecrets) {
      return target;
    }
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    OutputStream filter =
        new OutputStream() {
          @Override
          public void write(int value) {
            line.write(value);
            if (value == '\n' || line.size() == MAX_LINE_BYTES) {
              target.print(redactText(line.toString(target.charset())));
              target.flush();
              line.reset();
            }
          }
        };
    return new PrintStream(filter, /* autoFlush= */ false, target.charset());
  }

  private static Stream<String> listFragments(String value) {
    return Stream.concat(
        value.lines().map(String::strip),
        Stream.of(USER_INFO_PASSWORD, CREDENTIAL_PARAMETER)
            .flatMap(pattern -> pattern.matcher(value).results())
            .map(match -> match.group(1)));
  }

  private static Stream<String> listEncodings(String text) {
    return Stream.of(text, URLEncoder.encode(text, UTF_8), decodeUrlComponent(text))
        .flatMap(form -> Stream.of(form, form.replace("\\", "\\\\").replace("\"", "\\\"")));
  }

  private static String decodeUrlComponent(String text) {
    try {
      return URLDecoder.decode(text, UTF_8);
    } catch (IllegalArgumentException notEncoded) {
      return text;
    }
  }
}
