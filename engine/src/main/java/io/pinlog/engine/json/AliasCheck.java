package io.pinlog.engine.json;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/**
 * Finds a set's element that is compared by identity, and has a second reference in the state. The
 * next step would get two objects, and the set would not contain the second.
 */
final class AliasCheck {
  private record Element(Codec codec, Object item) {}

  private final IdentityHashMap<Object, Integer> referenceCounts = new IdentityHashMap<>();
  private final List<Element> elements = new ArrayList<>();

  /** Returns whether it is the first reference. */
  boolean addReference(Object item) {
    return referenceCounts.merge(item, 1, Integer::sum) == 1;
  }

  void addElement(Codec codec, Object item) {
    elements.add(new Element(codec, item));
  }

  void checkElements() {
    for (Element element : elements) {
      Object item = element.item();
      if (referenceCounts.getOrDefault(item, 0) > 1) {
        Object copy = element.codec().normalizeValue(item, null);
        if (!item.equals(copy) || item.hashCode() != Objects.hashCode(copy)) {
          throw new JsonException(
              "expected one reference to a set's element that does not equal its copy, found %s to a %s; define equals and hashCode, or refer to the element by a key"
                  .formatted(referenceCounts.get(item), item.getClass().getName()));
        }
      }
    }
  }
}
