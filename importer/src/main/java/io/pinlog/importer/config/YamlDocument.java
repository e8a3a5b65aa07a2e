package io.pinlog.importer.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * Reads one YAML document with its aliases and merge keys resolved. Every scalar but null stays the
 * text that was written, so the setting determines its type: the column {@code no} is not {@code
 * false}, and the table {@code 010} is not 8.
 */
final class YamlDocument {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final Set<Tag> SUPPORTED_TAGS =
      Set.of(Tag.MAP, Tag.SEQ, Tag.STR, Tag.NULL, Tag.BOOL, Tag.INT, Tag.FLOAT, Tag.TIMESTAMP);
  private static final int MAX_ALIAS_COUNT = 10_000;

  /** An alias shares its anchor's value, so nested aliases do not expand exponentially. */
  private final IdentityHashMap<Node, JsonNode> valuesByNode = new IdentityHashMap<>();

  private YamlDocument() {}

  /** Throws {@code IllegalArgumentException} without an excerpt, which could show a password. */
  static JsonNode parseDocument(byte[] content) {
    LoaderOptions options = new LoaderOptions();
    options.setMaxAliasesForCollections(MAX_ALIAS_COUNT);
    try {
      Node root = new Yaml(options).compose(new UnicodeReader(new ByteArrayInputStream(content)));
      return root == null ? NODES.missingNode() : new YamlDocument().convertNode(root);
    } catch (MarkedYAMLException e) {
      String context = e.getContext() == null ? "" : e.getContext() + "; ";
      throw createError(e.getProblemMark(), "expected YAML: " + context + e.getProblem());
    } catch (YAMLException | NumberFormatException e) {
      throw createError(null, "expected YAML in UTF-8: " + e.getMessage());
    }
  }

  private JsonNode convertNode(Node node) {
    if (node.isTwoStepsConstruction()) {
      throw createError(node.getStartMark(), "expected no alias inside its own anchor's value");
    }
    if (!SUPPORTED_TAGS.contains(node.getTag())) {
      throw createError(node.getStartMark(), "expected no YAML tag, found " + node.getTag());
    }
    JsonNode value = valuesByNode.get(node);
    if (value == null) {
      value =
          switch (node) {
            case MappingNode mapping -> convertMapping(mapping);
            case SequenceNode sequence -> convertSequence(sequence);
            default ->
                node.getTag().equals(Tag.NULL)
                    ? NODES.nullNode()
                    : NODES.textNode(((ScalarNode) node).getValue());
          };
      valuesByNode.put(node, value);
    }
    return value;
  }

  private ArrayNode convertSequence(SequenceNode sequence) {
    return NODES.arrayNode().addAll(sequence.getValue().stream().map(this::convertNode).toList());
  }

  private ObjectNode convertMapping(MappingNode mapping) {
    ObjectNode result = NODES.objectNode();
    Node merged = null;
    for (NodeTuple entry : mapping.getValue()) {
      if (!(entry.getKeyNode() instanceof ScalarNode key)) {
        throw createError(entry.getKeyNode().getStartMark(), "expected text as a key");
      }
      boolean isMerge = key.getTag().equals(Tag.MERGE);
      if (isMerge ? merged != null : result.has(key.getValue())) {
        throw createError(key.getStartMark(), "found the duplicate key " + key.getValue());
      }
      if (isMerge) {
        merged = entry.getValueNode();
      } else {
        result.set(key.getValue(), convertNode(entry.getValueNode()));
      }
    }
    if (merged != null) {
      mergeMappings(merged, result);
    }
    return result;
  }

  /** The mapping's own keys take precedence, and then those of the earlier merged mappings. */
  private void mergeMappings(Node merged, ObjectNode target) {
    JsonNode value = convertNode(merged);
    for (JsonNode source : value.isArray() ? value : List.of(value)) {
      if (!source.isObject()) {
        throw createError(merged.getStartMark(), "expected a mapping after the merge key <<");
      }
      source.forEachEntry(target::putIfAbsent);
    }
  }

  private static IllegalArgumentException createError(@Nullable Mark mark, String message) {
    return new IllegalArgumentException(
        mark == null ? message : "line %d: %s".formatted(mark.getLine() + 1, message));
  }
}
