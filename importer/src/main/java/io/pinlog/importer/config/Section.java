package io.pinlog.importer.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** One YAML mapping. Its errors name the setting's full path. */
final class Section {
  /** Excludes leading zeros, which YAML 1.1 reads as octal and YAML 1.2 as decimal. */
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(0|[1-9][0-9_]{0,20})(\\.[0-9]{0,20})?([eE]\\+?[0-9])?");

  private final String path;
  private final JsonNode node;

  Section(String path, JsonNode node) {
    this.path = path;
    this.node = node;
    if (!node.isObject() && !isAbsent(node)) {
      throw new IllegalArgumentException(
          "%s: expected a mapping of settings, found %s"
              .formatted(path.isEmpty() ? "top level" : path, node.getNodeType()));
    }
  }

  Section allowSettings(String... names) {
    List<String> allowedNames = List.of(names);
    node.forEachEntry(
        (name, _) -> {
          if (!allowedNames.contains(name)) {
            throw createError(name, "unknown setting; expected one of " + allowedNames);
          }
        });
    return this;
  }

  Section getSection(String name) {
    return new Section(qualifyName(name), node.path(name));
  }

  /** Like {@link #getSection}, but also accepts an empty list as a section without settings. */
  Section getOptionalSection(String name) {
    return isEmptyList(node.path(name))
        ? new Section(qualifyName(name), MissingNode.getInstance())
        : getSection(name);
  }

  List<Section> getSections(String name) {
    JsonNode list = node.path(name);
    if (!list.isArray() || list.isEmpty()) {
      throw createError(name, "expected a list with at least one entry");
    }
    return IntStream.range(0, list.size())
        .mapToObj(index -> new Section(qualifyName(name) + "[" + index + "]", list.get(index)))
        .toList();
  }

  boolean hasSetting(String name) {
    return !isAbsent(node.path(name));
  }

  String getText(String name) {
    return convertToText(name, node.path(name));
  }

  Optional<String> findText(String name) {
    return hasSetting(name) ? Optional.of(getText(name)) : Optional.empty();
  }

  /** Accepts one value or a list. */
  List<String> getTexts(String name) {
    JsonNode value = node.path(name);
    return value.isArray() && !value.isEmpty()
        ? value.valueStream().map(element -> convertToText(name, element)).toList()
        : List.of(getText(name));
  }

  /** Like {@link #getTexts}, but an absent setting or an empty list gives no values. */
  List<String> getOptionalTexts(String name) {
    JsonNode value = node.path(name);
    return isAbsent(value) || isEmptyList(value) ? List.of() : getTexts(name);
  }

  int getInteger(String name, int defaultValue, int minimum, int maximum) {
    if (!hasSetting(name)) {
      return defaultValue;
    }
    String text = getText(name);
    double value =
        NUMBER.matcher(text).matches() ? Double.parseDouble(text.replace("_", "")) : Double.NaN;
    if (value != Math.rint(value) || value < minimum || value > maximum) {
      throw createError(
          name, "expected an integer from %d to %d, found %s".formatted(minimum, maximum, text));
    }
    return (int) value;
  }

  boolean getBoolean(String name, boolean defaultValue) {
    if (!hasSetting(name)) {
      return defaultValue;
    }
    return switch (getText(name).toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw createError(name, "expected true or false, found " + getText(name));
    };
  }

  IllegalArgumentException createError(String name, String message) {
    return new IllegalArgumentException(qualifyName(name) + ": " + message);
  }

  private String convertToText(String name, JsonNode value) {
    if (isAbsent(value) || value.asText().isBlank()) {
      throw createError(
          name,
          "expected text, found " + (value.isContainerNode() ? value.getNodeType() : "no value"));
    }
    return value.asText();
  }

  private String qualifyName(String name) {
    return path.isEmpty() ? name : path + "." + name;
  }

  private static boolean isEmptyList(JsonNode value) {
    return value.isArray() && value.isEmpty();
  }

  private static boolean isAbsent(JsonNode value) {
    return value.isMissingNode() || value.isNull();
  }
}
