package io.pinlog.engine.json;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The order of set elements and map keys. Null comes first, so that looking it up is no error. */
record ValueOrder(Codec codec) implements Comparator<@Nullable Object> {
  @Override
  public int compare(@Nullable Object left, @Nullable Object right) {
    return left == null || right == null
        ? Boolean.compare(left != null, right != null)
        : codec.compareValues(left, right);
  }
}
