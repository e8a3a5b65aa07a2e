package io.pinlog.engine.json;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The order of a tree in engine version 2. Like a hash table, the tree answers a lookup of null or
 * of another type's value without an exception.
 *
 * @param isNatural whether {@code compareTo} decides, instead of the order of canonical JSON
 */
record KeyOrder(Codec codec, Class<?> type, boolean isNatural)
    implements Comparator<@Nullable Object> {
  @Override
  @SuppressWarnings("unchecked") // Only enums and decimals have a natural order of their own.
  public int compare(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left != null, right != null);
    } else if (!type.isInstance(left) || !type.isInstance(right)) {
      return Boolean.compare(type.isInstance(left), type.isInstance(right));
    }
    return isNatural
        ? ((Comparable<Object>) left).compareTo(right)
        : codec.compareValues(left, right);
  }
}
