package io.pinlog.importer.source;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;

/**
 * Converts between key column values and the key in a stream ID. One value is used as it is.
 * Several are joined with colons, with {@code %} written as {@code %25} and a colon as {@code %3A}.
 */
public final class StreamKeys {
  private StreamKeys() {}

  public static String formatKey(List<String> values) {
    return values.size() == 1
        ? values.getFirst()
        : values.stream()
            .map(value -> value.replace("%", "%25").replace(":", "%3A"))
            .collect(joining(":"));
  }

  public static List<String> parseKey(String key, int columnCount) {
    return columnCount == 1
        ? List.of(key)
        : Stream.of(key.split(":", -1))
            .map(value -> value.replace("%3A", ":").replace("%25", "%"))
            .toList();
  }
}
