package io.pinlog.server.release;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableSet;
import java.util.Set;

/** The cause of a failed fetch in which every peer that answered lacks the JAR. */
final class UnansweredSearch extends Exception {
  private static final long serialVersionUID = 1;

  private final ImmutableSet<String> silentAddresses;

  UnansweredSearch(Set<String> silentAddresses) {
    super("No answer from " + silentAddresses);
    this.silentAddresses = ImmutableSet.copyOf(silentAddresses);
  }

  /** Returns an empty set if {@code error} has another cause. */
  static Set<String> findSilentAddresses(Throwable error) {
    return Throwables.getRootCause(error) instanceof UnansweredSearch search
        ? search.silentAddresses
        : Set.of();
  }
}
