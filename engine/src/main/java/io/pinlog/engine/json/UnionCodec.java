package io.pinlog.engine.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonToken;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A sealed type inside a value, as an object with one field that names the variant. */
final class UnionCodec extends Codec {
  private final Map<String, Codec> codecsByName = new TreeMap<>();
  private final Map<Class<?>, String> namesByClass = new HashMap<>();

  /** False until the variants are resolved, so a recursive type counts as mutable. */
  private boolean immutable;

  /** Runs after the codec is registered, because a variant may refer back to the sealed type. */
  void resolveVariants(Class<?> sealedType, Function<Class<?>, Codec> resolver) {
    for (Class<?> variant : Codecs.listConcreteClasses(sealedType)) {
      String name = Codecs.getSchemaName(variant);
      if (codecsByName.put(name, resolver.apply(variant)) != null) {
        throw new JsonException("expected distinct variant names, found " + name + " twice");
      }
      namesByClass.put(variant, name);
    }
    immutable = codecsByName.values().stream().allMatch(Codec::isImmutable);
  }

  @Override
  @Nullable Object readValue(JsonReader reader) {
    String name =
        reader.hasToken(JsonToken.START_OBJECT) && reader.nextField() ? reader.readName() : null;
    Codec codec = name == null ? null : codecsByName.get(name);
    if (name == null || codec == null) {
      String expected = "an object with one of the fields " + codecsByName.keySet();
      throw name == null
          ? JsonException.createMismatch(expected, reader)
          : new JsonException("expected %s, found \"%.60s\"".formatted(expected, name));
    }
    try {
      Object value = codec.readValue(reader);
      if (reader.nextField()) {
        throw new JsonException(
            "expected only one variant, found \"%.60s\"".formatted(reader.readName()));
      }
      return value;
    } catch (JsonException e) {
      throw e.prependPath(name);
    }
  }

  @Override
  void writeValue(@Nullable Object value, JsonWriter writer) {
    String name = getVariantName(value);
    writer.openContainer('{');
    writer.writeName(name);
    requireNonNull(codecsByName.get(name)).writeValue(value, writer);
    writer.closeContainer('}');
  }

  @Override
  @Nullable Object copyValue(
      @Nullable Object value, @Nullable Set<Object> reused, @Nullable Sharing sharing) {
    return requireNonNull(codecsByName.get(getVariantName(value)))
        .copyValue(value, reused, sharing);
  }

  @Override
  boolean haveSameContent(Object left, Object right) {
    String name = getVariantName(left);
    return name.equals(getVariantName(right))
        && requireNonNull(codecsByName.get(name)).haveSameContent(left, right);
  }

  private String getVariantName(@Nullable Object value) {
    Class<?> type =
        value instanceof Enum<?> constant
            ? constant.getDeclaringClass()
            : requireValue(value).getClass();
    String name = namesByClass.get(type);
    if (name == null) {
      throw new JsonException("expected one of " + codecsByName.keySet() + ", found " + type);
    }
    return name;
  }

  @Override
  boolean hasJsonEquality() {
    return codecsByName.values().stream().allMatch(Codec::hasJsonEquality);
  }

  @Override
  public boolean isImmutable() {
    return immutable;
  }

  @Override
  @Nullable Codec findChild(String name) {
    return codecsByName.get(name);
  }

  @Override
  String describeShape(List<Codec> ancestors) {
    return codecsByName.entrySet().stream()
        .map(entry -> entry.getKey() + ":" + entry.getValue().describeShape(ancestors))
        .collect(Collectors.joining(",", "oneOf{", "}"));
  }
}
