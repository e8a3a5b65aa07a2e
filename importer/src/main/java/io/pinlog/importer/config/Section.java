package io.pinlog.importer.config;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** One YAML mapping. Its errors name the setting's full path. */
final class Section {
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

  int getInteger(String name, int defaultValue, int minimum, int maximum) {
    JsonNode value = node.path(name);
    if (isAbsent(value)) {
      return defaultValue;
    }
    if (!value.canConvertToExactIntegral()
        || !value.canConvertToInt()
        || value.asInt() < minimum
        || value.asInt() > maximum) {
      throw createError(
          name, "expected an integer from %d to %d, found %s".formatted(minimum, maximum, value));
    }
    return value.asInt();
  }

  boolean getBoolean(String name, boolean defaultValue) {
    JsonNode value = node.path(name);
    if (!isAbsent(value) && !value.isBoolean()) {
      throw createError(name, "expected true or false, found " + value);
    }
    return value.asBoolean(defaultValue);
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

  private static boolean isAbsent(JsonNode value) {
    return value.isMissingNode() || value.isNull();
  }
}
