package io.pinlog.engine.check;

import java.util.HashMap;
import java.util.Map;

/** Compares the shape descriptions of manifests. */
public final class Shapes {
  private static final String NULLABLE_SUFFIX = "|null";

  private Shapes() {}

  /** Returns whether an unknown or missing top-level field makes every written value unreadable. */
  public static boolean hasFieldMismatch(String writtenShape, String readShape) {
    Map<String, String> writtenFields = parseFields(writtenShape);
    Map<String, String> readFields = parseFields(readShape);
    return writtenShape.startsWith("{")
        && readShape.startsWith("{")
        && (hasExtraRequiredField(writtenFields, readFields)
            || hasExtraRequiredField(readFields, writtenFields));
  }

  private static boolean hasExtraRequiredField(
      Map<String, String> fields, Map<String, String> otherFields) {
    return fields.entrySet().stream()
        .anyMatch(
            field ->
                !otherFields.containsKey(field.getKey())
                    && !field.getValue().endsWith(NULLABLE_SUFFIX));
  }

  /** Returns the shape of each field of an object, by name. */
  private static Map<String, String> parseFields(String shape) {
    Map<String, String> fields = new HashMap<>();
    int depth = 0;
    int fieldStart = 1;
    for (int index = 0; index < shape.length(); index++) {
      char character = shape.charAt(index);
      if (depth == 1 && (character == ',' || character == '}')) {
        int colonIndex = shape.indexOf(':', fieldStart);
        if (colonIndex >= 0 && colonIndex < index) {
          fields.put(
              shape.substring(fieldStart, colonIndex), shape.substring(colonIndex + 1, index));
        }
        fieldStart = index + 1;
      }
      if (character == '{' || character == '<') {
        depth++;
      } else if (character == '}' || character == '>') {
        depth--;
      }
    }
    return fields;
  }
}
