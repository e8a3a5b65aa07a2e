package io.pinlog.importer.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Fills in the placeholders of text resources. */
public final class Templates {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(\\w+)}");

  private Templates() {}

  /** Renders a resource in the package of {@code owner}. The caller must quote {@code values}. */
  public static String renderResource(
      Class<?> owner, String resourceName, Map<String, String> values) {
    try (InputStream input = requireNonNull(owner.getResourceAsStream(resourceName))) {
      return PLACEHOLDER
          .matcher(new String(input.readAllBytes(), UTF_8))
          .replaceAll(
              match -> Matcher.quoteReplacement(requireNonNull(values.get(match.group(1)))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
