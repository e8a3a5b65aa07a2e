package io.pinlog.engine.json;

import com.fasterxml.jackson.core.JsonToken;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A record or plain class, as a JSON object in field name order. It covers every instance field and
 * calls no accessor, so no part of a state is left out of its snapshot.
 */
final class ObjectCodec extends Codec {
  @SuppressWarnings("ArrayRecordComponent") // The bytes are never compared or modified.
  private record Property(
      int index, String name, byte[] encodedNameBytes, Field field, Codec codec) {
    static Property createForField(int index, Field field, Codec codec) {
      JsonWriter writer = JsonWriter.createWriter(0);
      writer.writeName(field.getName());
      return new Property(
          index, field.getName(), writer.toByteString().toByteArray(), field, codec);
    }

    @Nullable Object getValue(Object owner) {
      try {
        return field.get(owner);
      } catch (IllegalAccessException e) {
        throw new JsonException("cannot read " + field, e);
      }
    }
  }

  private final Class<?> type;
  private final List<Field> fields = new ArrayList<>();
  private final Constructor<?> constructor;
  private final List<Property> properties = new ArrayList<>();
  private final Map<String, Property> propertiesByName = new HashMap<>();

  /** The order of the fields in the last text. It is only a prediction, so races are harmless. */
  private final @Nullable Property[] predictedProperties;

  /** The fields that the constructor has replaced with copies, so that sharing them is wasted. */
  private final boolean[] areReplaced;

  /** False until the fields are resolved, so a recursive type counts as mutable. */
  private boolean immutable;

  ObjectCodec(Class<?> type) {
    this.type = type;
    try {
      if (type.isRecord()) {
        for (RecordComponent component : type.getRecordComponents()) {
          fields.add(type.getDeclaredField(component.getName()));
        }
        constructor =
            type.getDeclaredConstructor(
                fields.stream().map(Field::getType).toArray(Class<?>[]::new));
      } else {
        for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
          Stream.of(owner.getDeclaredFields())
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .forEach(fields::add);
        }
        constructor = type.getDeclaredConstructor();
      }
    } catch (ReflectiveOperationException e) {
      throw new JsonException(
          type.getName() + " must be a record or have a constructor without parameters", e);
    }
    constructor.setAccessible(true);
    areReplaced = new boolean[fields.size()];
    predictedProperties = new Property[fields.size() + 1];
  }

  /** Runs after the codec is registered, because a field may refer back to its type. */
  void resolveFields(Function<Field, Codec> resolver) {
    for (Field field : fields) {
      try {
        Property property =
            Property.createForField(properties.size(), field, resolver.apply(field));
        if (!field.trySetAccessible() || propertiesByName.put(field.getName(), property) != null) {
          throw new JsonException(field + " is inaccessible, or hidden by a field of a subclass");
        }
        properties.add(property);
      } catch (JsonException e) {
        throw e.prependPath(field.getName());
      }
    }
    properties.sort(Comparator.comparing(Property::name));
    immutable =
        type.isRecord() && properties.stream().allMatch(property -> property.codec().isImmutable());
  }

  @Override
  Object readValue(JsonReader reader) {
    if (!reader.hasToken(JsonToken.START_OBJECT)) {
      throw JsonException.createMismatch("an object", reader);
    }
    @Nullable Object[] values = new Object[properties.size()];
    boolean[] present = new boolean[values.length];
    int fieldCount = 0;
    for (; reader.nextField(); fieldCount++) {
      Property property = predictedProperties[fieldCount];
      if (property == null || !reader.tryReadName(property.encodedNameBytes())) {
        property = getProperty(reader.readName());
        predictedProperties[fieldCount] = property;
      }
      String name = property.name();
      if (present[property.index()]) {
        throw new JsonException("duplicate field \"" + name + "\"");
      }
      present[property.index()] = true;
      try {
        values[property.index()] = property.codec().readValue(reader);
      } catch (JsonException e) {
        throw e.prependPath(name);
      }
    }
    if (fieldCount < values.length) {
      fillMissingFields(values, present);
    }
    return createInstance(values);
  }

  private Property getProperty(String name) {
    Property property = propertiesByName.get(name);
    if (property == null) {
      throw new JsonException(
          "unknown field \"%.60s\"; expected %s"
              .formatted(name, properties.stream().map(Property::name).toList()));
    }
    return property;
  }

  private void fillMissingFields(@Nullable Object[] values, boolean[] present) {
    for (Property property : properties) {
      if (!present[property.index()]) {
        if (!(property.codec() instanceof OptionalCodec)) {
          throw new JsonException("missing field \"" + property.name() + "\"");
        }
        values[property.index()] = Optional.empty();
      }
    }
  }

  /** Omits empty optional fields, so that adding one leaves existing decisions unchanged. */
  @Override
  void writeValue(@Nullable Object value, JsonWriter writer) {
    Object owner = requireExactType(value);
    if (!immutable && !writer.recordReference(owner)) {
      return;
    }
    writer.openContainer('{');
    for (Property property : properties) {
      Object fieldValue = property.getValue(owner);
      if (property.codec() instanceof OptionalCodec
          && OptionalCodec.unwrapValue(fieldValue) == null) {
        continue;
      }
      writer.writeEncodedName(property.encodedNameBytes(), property.name().length() + 3);
      try {
        property.codec().writeValue(fieldValue, writer);
      } catch (JsonException e) {
        throw e.prependPath(property.name());
      }
    }
    writer.closeContainer('}');
  }

  @Override
  Object copyValue(
      @Nullable Object value, @Nullable Set<Object> reused, @Nullable Sharing sharing) {
    Object owner = requireExactType(value);
    if (immutable) {
      return owner;
    }
    @Nullable Object[] values = new Object[properties.size()];
    for (Property property : properties) {
      try {
        values[property.index()] =
            property
                .codec()
                .copyValue(property.getValue(owner), reused, selectSharing(property, sharing));
      } catch (JsonException e) {
        throw e.prependPath(property.name());
      }
    }
    Object copy = createInstance(values);
    for (Property property : properties) {
      Object stored = property.getValue(copy);
      if (!property.codec().isImmutable() && !isSameInstance(values[property.index()], stored)) {
        areReplaced[property.index()] = true;
      }
      // Execution copies more often than replay does, so a copy must not change anything.
      if (!Objects.deepEquals(values[property.index()], stored)) {
        throw new JsonException(
            "the constructor of %s changes field %s of a copy"
                .formatted(type.getName(), property.name()));
      }
    }
    return copy;
  }

  private @Nullable Sharing selectSharing(Property property, @Nullable Sharing sharing) {
    if (sharing == null || property.codec().isImmutable() || areReplaced[property.index()]) {
      return null;
    }
    Object previous = sharing.previous();
    return Sharing.create(type.isInstance(previous) ? property.getValue(previous) : null);
  }

  @Override
  boolean haveSameContent(Object left, Object right) {
    for (Property property : properties) {
      if (!property.codec().haveSameJson(property.getValue(left), property.getValue(right))) {
        return false;
      }
    }
    return true;
  }

  private Object requireExactType(@Nullable Object value) {
    Object owner = requireValue(value);
    if (owner.getClass() != type) {
      throw new JsonException(
          "expected %s, found its subclass %s; use a sealed interface for variants"
              .formatted(type.getName(), owner.getClass().getName()));
    }
    return owner;
  }

  private Object createInstance(@Nullable Object[] values) {
    try {
      if (constructor.getParameterCount() == values.length) {
        return constructor.newInstance(values);
      }
      Object instance = constructor.newInstance();
      for (Property property : properties) {
        property.field().set(instance, values[property.index()]);
      }
      return instance;
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new JsonException(
          "the constructor of " + type.getSimpleName() + " threw " + e.getCause(), e);
    }
  }

  @Override
  boolean hasJsonEquality() {
    return properties.stream().allMatch(property -> property.codec().hasJsonEquality())
        && RecordEquality.hasGeneratedEquals(type);
  }

  @Override
  public boolean isImmutable() {
    return immutable;
  }

  @Override
  @Nullable Codec findChild(String name) {
    Property property = propertiesByName.get(name);
    return property == null ? null : property.codec();
  }

  @Override
  String describeShape(List<Codec> ancestors) {
    if (ancestors.contains(this)) {
      return "ancestor" + ancestors.indexOf(this);
    }
    List<Codec> path = new ArrayList<>(ancestors);
    path.add(this);
    return properties.stream()
        .map(property -> property.name() + ":" + property.codec().describeShape(path))
        .collect(Collectors.joining(",", "{", "}"));
  }
}
