package io.pinlog.engine.check;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A parsed shape description of a manifest.
 *
 * @param kind {@code record}, {@code oneOf}, {@code enum}, {@code list}, {@code set}, {@code map},
 *     {@code any}, {@code ancestorN} or a scalar's name
 * @param parts the fields, variants or constants; for a container its {@code key} and {@code value}
 */
record Shape(String kind, Map<String, Shape> parts, boolean isNullable) {
  static Shape parseShape(String description) {
    return new Parser(description).readShape();
  }

  private static final class Parser {
    private final String text;
    private int offset;

    Parser(String text) {
      this.text = text;
    }

    Shape readShape() {
      String kind = readWord();
      Map<String, Shape> parts = new LinkedHashMap<>();
      if (skipText("{")) {
        while (offset < text.length() && !skipText("}")) {
          String name = readWord();
          skipText(":");
          parts.put(name, readShape());
          skipText(",");
        }
      } else if (skipText("[")) {
        while (offset < text.length() && !skipText("]")) {
          parts.put(readWord(), new Shape("constant", Map.of(), false));
          skipText(", ");
        }
      } else if (skipText("<")) {
        Shape first = readShape();
        boolean isMap = skipText(",");
        if (isMap) {
          parts.put("key", first);
        }
        parts.put("value", isMap ? readShape() : first);
        skipText(">");
      }
      boolean isNullable = false;
      while (skipText("|null")) {
        isNullable = true;
      }
      return new Shape(kind.isEmpty() ? "record" : kind, parts, isNullable);
    }

    private String readWord() {
      int startOffset = offset;
      while (offset < text.length() && "{}[]<>,:|".indexOf(text.charAt(offset)) < 0) {
        offset++;
      }
      return text.substring(startOffset, offset);
    }

    private boolean skipText(String expected) {
      boolean matches = text.startsWith(expected, offset);
      offset += matches ? expected.length() : 0;
      return matches;
    }
  }
}
