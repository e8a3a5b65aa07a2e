package io.pinlog.engine.check;

import java.util.List;
import java.util.Set;

/**
 * A call of a method, directly or through a method reference.
 *
 * @param arguments the possible values of each argument; a receiver has index 0
 */
record AbstractCall(
    String owner, String name, String descriptor, List<Set<AbstractValue>> arguments) {
  /** Returns the method in the notation of {@link ForbiddenMembers}. */
  String formatMember() {
    return owner + "." + name + descriptor;
  }

  Set<AbstractValue> getArgument(int index) {
    return index >= 0 && index < arguments.size() ? arguments.get(index) : Set.of();
  }

  Set<AbstractValue> getLastArgument() {
    return getArgument(arguments.size() - 1);
  }

  boolean isMapMethod() {
    return owner.endsWith("Map") || owner.endsWith("Hashtable");
  }

  boolean computesHash() {
    return name.equals("hashCode") || name.equals("hash") || name.equals("deepHashCode");
  }
}
