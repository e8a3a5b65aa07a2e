package io.pinlog.simulator.kernel;

import org.jspecify.annotations.Nullable;

/** A violated invariant. */
public final class Violation extends RuntimeException {
  final Enum<?> invariant;

  public Violation(Enum<?> invariant, String description) {
    this(invariant, description, null);
  }

  public Violation(Enum<?> invariant, String description, @Nullable Throwable cause) {
    super(invariant + ": " + description, cause);
    this.invariant = invariant;
  }
}
