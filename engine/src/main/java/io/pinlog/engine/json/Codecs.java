package io.pinlog.engine.json;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import com.fasterxml.jackson.databind.util.LRUMap;
import com.fasterxml.jackson.databind.util.LookupCache;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Payload;
import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.Schema;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Creates and caches the codecs of one release. Nothing static refers to a release's classes, so
 * its class loader is collected with this object. Thread-safe.
 */
public final class Codecs {
  private static final String SUPPORTED_TYPES =
      "a record, a plain class, a sealed interface, an enum, List, Set, Map, Optional, String, a"
          + " number, boolean, byte[], UUID, Currency, a java.time value or JsonValue";

  private record Key(JavaType type, boolean allowsNull) {}

  private final TypeFactory types;
  private final Map<Key, Codec> codecs = new HashMap<>();
  private final Map<Class<?>, PayloadCodec> eventCodecs = new ConcurrentHashMap<>();

  private final int engineVersion;
  private final boolean isLenient;
  private volatile boolean hasSetsOfMutableElements;
  private final Set<String> engineDependentTypes = new TreeSet<>();

  /** Creates the codecs of engine version 1. */
  public Codecs() {
    this(EngineVersions.FIRST_VERSION);
  }

  /** Creates the codecs with which the steps of {@code engineVersion} run. */
  public Codecs(int engineVersion) {
    this(engineVersion, false);
  }

  /** The result also reads the sets that only the other engine version can hold. */
  public static Codecs createLenient(int engineVersion) {
    return new Codecs(engineVersion, true);
  }

  private Codecs(int engineVersion, boolean isLenient) {
    this.engineVersion = engineVersion;
    this.isLenient = isLenient;
    LookupCache<Object, JavaType> cache = new LRUMap<>(4, 64);
    types = TypeFactory.defaultInstance().withCache(cache);
  }

  public int getEngineVersion() {
    return engineVersion;
  }

  /** Returns false if {@link Codec#checkAliases} accepts every state of these codecs. */
  public boolean needsAliasCheck() {
    return hasSetsOfMutableElements;
  }

  /**
   * Returns the sets and maps of these codecs whose membership engine version 1 can get wrong. Only
   * the codecs of a later version know them.
   */
  public synchronized List<String> listEngineDependentTypes() {
    return List.copyOf(engineDependentTypes);
  }

  public JavaType resolveType(Type type) {
    return types.constructType(type);
  }

  /** Returns the type argument with which {@code type} implements {@code genericInterface}. */
  public JavaType resolveTypeArgument(Class<?> type, Class<?> genericInterface, int index) {
    JavaType[] arguments = types.findTypeParameters(resolveType(type), genericInterface);
    if (arguments.length <= index) {
      throw new JsonException(
          "expected an implementation of "
              + genericInterface.getSimpleName()
              + " with type arguments");
    }
    return arguments[index];
  }

  /** Returns the codec of an event or effect request, in which no reference may be null. */
  public PayloadCodec getEventCodec(Class<?> type) {
    PayloadCodec codec = eventCodecs.get(type);
    if (codec == null) {
      codec = createPayloadCodec(type, getCodec(resolveType(type), false));
      eventCodecs.put(type, codec);
    }
    return codec;
  }

  public Payload encodeEvent(Object event) {
    return getEventCodec(event.getClass()).encodePayload(event);
  }

  /** Returns a codec for each concrete class of a sealed hierarchy, or for the class itself. */
  public List<PayloadCodec> listEventCodecs(JavaType type) {
    return listConcreteClasses(type.getRawClass()).stream().map(this::getEventCodec).toList();
  }

  /** Returns the codec of a state or projection row, in which references may be null. */
  public Codec getStateCodec(JavaType type) {
    return getCodec(type, true);
  }

  public static PayloadCodec createPayloadCodec(Class<?> type, Codec codec) {
    Schema schema = type.getAnnotation(Schema.class);
    int version = schema == null ? 1 : schema.version();
    if (version < 1) {
      throw new JsonException(
          "expected a schema version of at least 1 on %s, found %s"
              .formatted(type.getName(), version));
    }
    StreamIds.validateName("event name", getSchemaName(type));
    return new PayloadCodec(type, getSchemaName(type), version, codec);
  }

  public static List<Class<?>> listConcreteClasses(Class<?> type) {
    if (type == Void.class) {
      return List.of();
    }
    if (!isUnion(type)) {
      return List.of(type);
    }
    return Stream.of(type.getPermittedSubclasses())
        .flatMap(subclass -> listConcreteClasses(subclass).stream())
        .distinct()
        .toList();
  }

  /** Adds the release's classes that decoding a value of {@code type} may instantiate. */
  public void collectClasses(JavaType type, Set<Class<?>> classes) {
    type.getBindings().getTypeParameters().forEach(argument -> collectClasses(argument, classes));
    Class<?> rawClass = type.getRawClass();
    if (isJdkClass(rawClass) || rawClass == JsonValue.class || !classes.add(rawClass)) {
      return;
    }
    listConcreteClasses(rawClass).forEach(variant -> collectClasses(resolveType(variant), classes));
    if (type.getSuperClass() != null && !rawClass.isEnum()) {
      collectClasses(type.getSuperClass(), classes);
      for (Field field : rawClass.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          collectClasses(resolveFieldType(type, field), classes);
        }
      }
    }
  }

  private synchronized Codec getCodec(JavaType type, boolean allowsNull) {
    try {
      Codec codec = getNonNullCodec(new Key(type, allowsNull));
      boolean handlesNull = codec instanceof OptionalCodec || codec instanceof JsonValueCodec;
      return allowsNull && !handlesNull && !type.isPrimitive() ? new NullableCodec(codec) : codec;
    } catch (RuntimeException | Error e) {
      // Codecs are registered before their fields are resolved, so some may be incomplete.
      codecs.clear();
      throw e;
    }
  }

  private Codec getNonNullCodec(Key key) {
    Codec codec = codecs.get(key);
    if (codec == null) {
      codec = createCodec(key);
      codecs.put(key, codec);
    }
    return codec;
  }

  private Codec createCodec(Key key) {
    JavaType type = key.type();
    Class<?> rawClass = type.getRawClass();
    JavaType firstArgument = type.containedTypeOrUnknown(0);
    ScalarCodec scalar = ScalarCodec.findCodec(rawClass);
    if (scalar != null) {
      return scalar;
    } else if (rawClass == JsonValue.class) {
      return JsonValueCodec.INSTANCE;
    } else if (rawClass == byte[].class) {
      return new BytesCodec();
    } else if (rawClass == Optional.class) {
      if (firstArgument.hasRawClass(Optional.class)
          || (key.allowsNull() && firstArgument.hasRawClass(JsonValue.class))) {
        throw new JsonException("JSON null is ambiguous in " + type.toCanonical());
      }
      return new OptionalCodec(getNonNullCodec(new Key(firstArgument, key.allowsNull())));
    } else if (rawClass == List.class) {
      return new CollectionCodec(getCodec(firstArgument, key.allowsNull()), false);
    } else if (rawClass == Set.class) {
      return createSetCodec(key, getCodec(firstArgument, key.allowsNull()));
    } else if (rawClass == Map.class) {
      ScalarCodec keyCodec = ScalarCodec.findCodec(firstArgument.getRawClass());
      if (keyCodec == null) {
        throw new JsonException(
            "expected a string, number, enum, UUID or time as the map key, found "
                + firstArgument.toCanonical());
      }
      Codec valueCodec = getCodec(type.containedTypeOrUnknown(1), key.allowsNull());
      return engineVersion == EngineVersions.FIRST_VERSION
          ? new MapCodec(keyCodec, valueCodec)
          : createTreeCodec(key, keyCodec, order -> new MapCodec(keyCodec, valueCodec, order));
    } else if (isJdkClass(rawClass)
        || (Modifier.isAbstract(rawClass.getModifiers()) && !isUnion(rawClass))) {
      throw new JsonException(
          "unsupported type %s; expected %s".formatted(type.toCanonical(), SUPPORTED_TYPES));
    } else if (isUnion(rawClass)) {
      UnionCodec union = new UnionCodec();
      codecs.put(key, union);
      union.resolveVariants(
          rawClass, variant -> getNonNullCodec(new Key(resolveType(variant), key.allowsNull())));
      return union;
    }
    ObjectCodec object = new ObjectCodec(rawClass);
    codecs.put(key, object);
    object.resolveFields(field -> getCodec(resolveFieldType(type, field), key.allowsNull()));
    return object;
  }

  private Codec createSetCodec(Key key, Codec element) {
    if (engineVersion == EngineVersions.FIRST_VERSION) {
      return isLenient && !element.isImmutable()
          ? new HashedSetCodec(element, HashedSetCodec.Representation.TREE_OR_HASHED)
          : new CollectionCodec(element, true);
    } else if (element.isImmutable() && element.hasJsonEquality()) {
      return createTreeCodec(key, element, order -> new CollectionCodec(element, true, order));
    }
    engineDependentTypes.add(key.type().toCanonical());
    if (key.allowsNull() && !element.isImmutable()) {
      hasSetsOfMutableElements = true;
    }
    return new HashedSetCodec(
        element,
        isLenient
            ? HashedSetCodec.Representation.HASHED_OR_TREE
            : HashedSetCodec.Representation.HASHED);
  }

  /** Creates the codec of a set or map of engine version 2, whose JSON order finds its keys. */
  private Codec createTreeCodec(Key key, Codec keyCodec, Function<KeyOrder, Codec> factory) {
    Class<?> keyClass = key.type().containedTypeOrUnknown(0).getRawClass();
    Codec canonical = factory.apply(new KeyOrder(keyCodec, keyClass, false));
    if (key.allowsNull() && keyClass == BigDecimal.class) {
      engineDependentTypes.add(key.type().toCanonical());
    }
    // An event has one canonical text, whichever collection the logic has passed.
    return key.allowsNull() && (keyClass.isEnum() || keyClass == BigDecimal.class)
        ? new NaturalOrderCodec(
            canonical, factory.apply(new KeyOrder(keyCodec, keyClass, true)), keyClass)
        : canonical;
  }

  private JavaType resolveFieldType(JavaType owner, Field field) {
    return types.resolveMemberType(
        field.getGenericType(), owner.findSuperType(field.getDeclaringClass()).getBindings());
  }

  private static boolean isUnion(Class<?> type) {
    return type.isSealed() && !type.isEnum() && Modifier.isAbstract(type.getModifiers());
  }

  private static boolean isJdkClass(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
  }

  static String getSchemaName(Class<?> type) {
    Schema schema = type.getAnnotation(Schema.class);
    return schema == null || schema.name().isEmpty() ? type.getSimpleName() : schema.name();
  }
}
