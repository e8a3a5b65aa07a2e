package io.pinlog.engine.check;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Compares the shape descriptions of manifests. */
public final class Shapes {
  /** Which of the values of one shape another shape refuses. */
  enum Refusal {
    NONE,
    SOME,
    ALL
  }

  /** Each reads the values of those before it. */
  private static final List<String> NUMBER_KINDS =
      List.of("int8", "int16", "int32", "int64", "integer", "float32", "float64", "decimal");

  private static final Set<String> OBJECT_KINDS = Set.of("record", "oneOf", "map");

  private Shapes() {}

  /** Returns whether an unknown or missing top-level field makes every written value unreadable. */
  public static boolean hasFieldMismatch(String writtenShape, String readShape) {
    Shape written = Shape.parseShape(writtenShape);
    Shape read = Shape.parseShape(readShape);
    return writtenShape.startsWith("{")
        && readShape.startsWith("{")
        && Stream.concat(listExtraFields(written, read), listExtraFields(read, written))
            .anyMatch(field -> !field.isNullable());
  }

  static Refusal compareShapes(String writtenShape, String readShape) {
    return writtenShape.equals(readShape)
        ? Refusal.NONE
        : compareValues(Shape.parseShape(writtenShape), Shape.parseShape(readShape));
  }

  private static Refusal compareValues(Shape written, Shape read) {
    if (isOpaque(written) || isOpaque(read)) {
      return Refusal.NONE;
    }
    Refusal content = compareContents(written, read);
    if (!written.isNullable()) {
      return content;
    }
    return combineAlternatives(List.of(content, read.isNullable() ? Refusal.NONE : Refusal.ALL));
  }

  private static Refusal compareContents(Shape written, Shape read) {
    if (!getJsonType(written).equals(getJsonType(read))) {
      return Refusal.ALL;
    } else if (NUMBER_KINDS.contains(written.kind())) {
      return NUMBER_KINDS.indexOf(written.kind()) <= NUMBER_KINDS.indexOf(read.kind())
          ? Refusal.NONE
          : Refusal.SOME;
    } else if (!written.kind().equals(read.kind())
        && !(written.kind().equals("set") && read.kind().equals("list"))) {
      return read.kind().equals("string") ? Refusal.NONE : Refusal.SOME;
    }
    List<Refusal> parts =
        written.parts().entrySet().stream().map(part -> comparePart(part, read)).toList();
    return switch (written.kind()) {
      case "record" ->
          Stream.concat(
                  parts.stream(),
                  listExtraFields(read, written)
                      .map(field -> field.isNullable() ? Refusal.NONE : Refusal.ALL))
              .max(Comparator.naturalOrder())
              .orElse(Refusal.NONE);
      case "oneOf", "enum" -> combineAlternatives(parts);
      // A container may be empty.
      default -> parts.stream().allMatch(Refusal.NONE::equals) ? Refusal.NONE : Refusal.SOME;
    };
  }

  private static Refusal comparePart(Map.Entry<String, Shape> written, Shape owner) {
    Shape read = owner.parts().get(written.getKey());
    if (read == null) {
      // An empty optional field is not written.
      return written.getValue().isNullable() ? Refusal.SOME : Refusal.ALL;
    }
    // Every key is a string.
    return owner.kind().equals("map")
            && written.getKey().equals("key")
            && read.kind().equals("string")
        ? Refusal.NONE
        : compareValues(written.getValue(), read);
  }

  private static Refusal combineAlternatives(List<Refusal> refusals) {
    return refusals.stream()
        .reduce((left, right) -> left == right ? left : Refusal.SOME)
        .orElse(Refusal.NONE);
  }

  private static Stream<Shape> listExtraFields(Shape owner, Shape other) {
    return owner.parts().entrySet().stream()
        .filter(field -> !other.parts().containsKey(field.getKey()))
        .map(Map.Entry::getValue);
  }

  private static boolean isOpaque(Shape shape) {
    return shape.kind().equals("any") || shape.kind().startsWith("ancestor");
  }

  private static String getJsonType(Shape shape) {
    if (OBJECT_KINDS.contains(shape.kind())) {
      return "object";
    } else if (NUMBER_KINDS.contains(shape.kind())) {
      return "number";
    }
    return switch (shape.kind()) {
      case "list", "set" -> "array";
      case "boolean" -> "boolean";
      default -> "string";
    };
  }
}
