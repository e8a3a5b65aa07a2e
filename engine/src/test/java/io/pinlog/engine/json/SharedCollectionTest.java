package io.pinlog.engine.json;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JavaType;
import com.google.protobuf.ByteString;
import io.pinlog.api.EngineVersions;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls the JDK's methods on a shared collection and on a plain one, which must not differ. */
class SharedCollectionTest {
  private static final Set<String> SINGLE_ELEMENT_METHODS =
      Set.of("add", "put", "get", "set", "remove", "removeFirst", "merge", "computeIfAbsent");
  private static final Set<Class<?>> PARAMETER_TYPES =
      Set.of(int.class, Object.class, Collection.class, Function.class, BiFunction.class);

  record Types(
      List<Integer> list,
      List<List<Integer>> nestedList,
      Set<Integer> set,
      Map<Integer, Integer> map,
      Map<Integer, List<Integer>> nestedMap) {}

  record Node(List<Node> children) {}

  record Growing(List<Integer> numbers) {
    Growing {
      numbers.add(0);
    }
  }

  record GrowingList(List<Growing> items) {}

  private final Codecs codecs = new Codecs();

  @ParameterizedTest
  @ValueSource(strings = {"list", "nestedList", "set", "map", "nestedMap"})
  void behavesLikeAPlainCopy(String name) throws ReflectiveOperationException {
    JavaType type = codecs.resolveType(Types.class.getDeclaredField(name).getGenericType());
    Codec plainCodec = codecs.getStateCodec(type);
    compareWithPlainCopy(name, plainCodec, plainCodec);
    compareWithPlainCopy(
        name, plainCodec, new Codecs(EngineVersions.SECOND_VERSION).getStateCodec(type));
  }

  /** A new method of the JDK would see an empty map. */
  @Test
  void nodeMapOverridesEveryMethodOfItsSuperclass() {
    assertThat(SharedCollection.overridesEveryMethod(NodeMap.class)).isTrue();
  }

  private static void compareWithPlainCopy(String name, Codec plainCodec, Codec codec)
      throws ReflectiveOperationException {
    Class<?> type =
        name.equals("set") ? TreeSet.class : name.endsWith("ap") ? TreeMap.class : ArrayList.class;
    List<Method> methods =
        Stream.of(type.getMethods())
            .filter(method -> method.getDeclaringClass() != Object.class)
            .filter(method -> PARAMETER_TYPES.containsAll(List.of(method.getParameterTypes())))
            .filter(
                method -> !Set.of("clear", "retainAll", "replaceAll").contains(method.getName()))
            // This call passes a list as a key, for which only engine version 1 throws.
            .filter(
                method ->
                    codec.equals(plainCodec)
                        || !(name.equals("nestedMap") && method.getName().equals("subMap")))
            .sorted(Comparator.comparing(Method::toString))
            .toList();
    List<Method> frequent =
        methods.stream()
            .filter(method -> SINGLE_ELEMENT_METHODS.contains(method.getName()))
            .toList();
    Method insertion =
        type == TreeMap.class
            ? type.getMethod("put", Object.class, Object.class)
            : type.getMethod("add", Object.class);
    Random random = new Random(1);
    Object plain =
        plainCodec.decodeJson(ByteString.copyFromUtf8(type == TreeMap.class ? "{}" : "[]"));
    Object shared = plain;
    Map<ByteString, Object> versionsByJson = new LinkedHashMap<>();
    int sharedCount = 0;

    for (int step = 0; step < 2000; step++) {
      Object expected = requireNonNull(plainCodec.normalizeValue(plain, null));
      Object found = requireNonNull(codec.normalizeValue(shared, null));
      for (int count = random.nextInt(8); count > 0; count--) {
        List<Method> choices = random.nextInt(8) == 0 ? methods : frequent;
        int size =
            expected instanceof Map<?, ?> map ? map.size() : ((Collection<?>) expected).size();
        Method method =
            random.nextInt(200) > size ? insertion : choices.get(random.nextInt(choices.size()));
        long seed = random.nextLong();
        assertThat(callMethod(found, method, name, seed))
            .as("%s at step %d", method, step)
            .isEqualTo(callMethod(expected, method, name, seed));
      }
      if (random.nextInt(5) > 0) {
        plain = normalizeOwned(plainCodec, expected);
        Object next = normalizeOwned(codec, found);
        shared = requireNonNull(codec.shareValue(next, shared));
        assertThat(codec.measureJson(shared)).isEqualTo(plainCodec.measureJson(plain));
        codec.checkCopy(next, shared);
        assertThat(codec.encodeJson(shared)).isEqualTo(plainCodec.encodeJson(plain));
        versionsByJson.put(plainCodec.encodeJson(plain), shared);
        sharedCount += shared instanceof SharedCollection ? 1 : 0;
      }
    }

    assertThat(sharedCount).isGreaterThan(1000);
    // Unlike the JSON, the text does not come from a cache.
    versionsByJson.forEach(
        (json, version) ->
            assertThat(codec.normalizeValue(version, null))
                .hasToString(String.valueOf(codec.decodeJson(json))));
  }

  @Test
  void sharedElementsCountTowardsTheNestingLimit() {
    Codec codec = codecs.getStateCodec(codecs.resolveType(Node.class));
    Node node = new Node(Collections.nCopies(ChunkedArray.CHUNK_SIZE, new Node(List.of())));
    for (int depth = 4; depth < JsonWriter.MAX_DEPTH; depth += 2) {
      node = (Node) requireNonNull(codec.shareValue(new Node(List.of(node)), null));
      codec.measureJson(node);
      codec.encodeJson(node);
    }
    Object tooDeep = codec.shareValue(new Node(List.of(node)), null);

    assertThatThrownBy(() -> codec.measureJson(tooDeep)).hasMessageContaining("nesting depth");
    assertThatThrownBy(() -> codec.encodeJson(tooDeep)).hasMessageContaining("nesting depth");
  }

  @Test
  void refusesASharedElementThatEachCopyChanges() {
    Codec codec = codecs.getStateCodec(codecs.resolveType(GrowingList.class));
    Object state =
        codec.shareValue(
            new GrowingList(
                Collections.nCopies(ChunkedArray.CHUNK_SIZE, new Growing(new ArrayList<>()))),
            null);

    assertThatThrownBy(() -> codec.checkCopy(state, codec.shareValue(state, null)))
        .hasMessageContaining("changes each copy");
  }

  private static @Nullable Object normalizeOwned(Codec codec, Object value) {
    return codec.normalizeValue(value, Collections.newSetFromMap(new IdentityHashMap<>()));
  }

  /** Describes the result or the exception, and then modifies a result that is an element. */
  @SuppressWarnings("unchecked") // The elements of a nested collection have this type.
  private static String callMethod(Object target, Method method, String name, long seed)
      throws IllegalAccessException {
    Random random = new Random(seed);
    Class<?>[] types = method.getParameterTypes();
    Object[] arguments = new Object[types.length];
    for (int index = 0; index < types.length; index++) {
      int number = random.nextInt(400);
      boolean isKey = target instanceof Map && index == 0;
      Object item =
          name.startsWith("nested") && !isKey
              ? new ArrayList<>(IntStream.range(0, number % 20).boxed().toList())
              : number;
      Object computed = number % 5 == 0 ? null : item;
      Function<Object, @Nullable Object> function = key -> computed;
      BiFunction<Object, Object, @Nullable Object> combiner = (left, right) -> computed;
      arguments[index] =
          Map.of(
                  int.class, number,
                  Object.class, item,
                  Collection.class, List.of(item),
                  Function.class, function,
                  BiFunction.class, combiner)
              .get(types[index]);
    }
    try {
      Object result = method.invoke(target, arguments);
      if (result instanceof Object[] items) {
        return Stream.of(items).toList().toString();
      }
      boolean isComparable =
          result == null
              || result instanceof Comparable
              || result instanceof Collection
              || result instanceof Map
              || result instanceof Map.Entry;
      String text = isComparable ? String.valueOf(result) : "";
      if (result instanceof List && SINGLE_ELEMENT_METHODS.contains(method.getName())) {
        ((List<Integer>) result).add(7);
      }
      return text;
    } catch (InvocationTargetException e) {
      return String.valueOf(e.getCause());
    }
  }
}
