package io.pinlog.simulator;

import org.jspecify.annotations.Nullable;

/** A violated {@link Invariant}. */
final class Violation extends RuntimeException {
  final Invariant invariant;

  Violation(Invariant invariant, String description) {
    this(invariant, description, null);
  }

  Violation(Invariant invariant, String description, @Nullable Throwable cause) {
    super(invariant + ": " + description, cause);
    this.invariant = invariant;
  }
}
