package io.pinlog.engine.json;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A collection that keeps its elements in a {@link ChunkedArray} while the logic accesses single
 * ones. Any other operation first <i>inflates</i> it: it moves the elements into its superclass,
 * which then does everything. So casts, iterators and views behave as with a plain copy.
 */
interface SharedCollection {
  /**
   * False on a JDK with a new method, which would see a collection that is not inflated as empty.
   */
  boolean IS_SUPPORTED =
      Stream.of(SharedList.class, SharedMap.class, SharedSet.class)
          .allMatch(SharedCollection::overridesEveryMethod);

  /** Returns null once the collection is inflated. */
  @Nullable ChunkedArray findChunks();

  /** Returns the chunks that it has, or last had. */
  ChunkedArray getLastChunks();

  /** Returns the chunks of {@code value}, if they are current and belong to {@code codec}. */
  static @Nullable ChunkedArray findChunks(@Nullable Object value, Codec codec) {
    ChunkedArray chunks = value instanceof SharedCollection shared ? shared.findChunks() : null;
    return chunks != null && chunks.codec.equals(codec) ? chunks : null;
  }

  /** Compares a collection with its copy. {@code lister} returns the elements of either. */
  static boolean haveSameItems(
      Object original, Object copy, Codec codec, Function<Object, Collection<?>> lister) {
    ChunkedArray originalChunks = findChunks(original, codec);
    ChunkedArray copyChunks = findChunks(copy, codec);
    if (originalChunks != null && copyChunks != null) {
      return originalChunks.matchesCopy(copyChunks);
    }
    boolean isSame = codec.haveSameElements(lister.apply(original), lister.apply(copy));
    if (isSame && copyChunks != null) {
      copyChunks.markStable();
    }
    return isSame;
  }

  static boolean isWorthSharing(int size, Codec.@Nullable Sharing sharing) {
    return sharing != null && size >= ChunkedArray.CHUNK_SIZE && IS_SUPPORTED;
  }

  /** Returns the chunks of which {@code value} probably has most elements. */
  static @Nullable ChunkedArray findOrigin(Object value, Codec.@Nullable Sharing sharing) {
    Object origin =
        value instanceof SharedCollection || sharing == null ? value : sharing.previous();
    return origin instanceof SharedCollection shared ? shared.getLastChunks() : null;
  }

  static boolean overridesEveryMethod(Class<?> type) {
    // These use no element.
    Set<String> inheritedNames =
        Set.of("comparator", "trimToSize", "ensureCapacity", "putFirst", "putLast");
    Set<List<Object>> overridden =
        Stream.of(type.getDeclaredMethods())
            .map(SharedCollection::getSignature)
            .collect(Collectors.toSet());
    return Stream.of(type.getSuperclass().getDeclaredMethods())
        .filter(method -> Modifier.isPublic(method.getModifiers()))
        .allMatch(
            method ->
                inheritedNames.contains(method.getName())
                    || overridden.contains(getSignature(method)));
  }

  private static List<Object> getSignature(Method method) {
    return List.of(method.getName(), Arrays.asList(method.getParameterTypes()));
  }
}
