package io.pinlog.local.load;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts violations by kind, and keeps the first descriptions of each. Thread-safe. */
public final class Violations {
  private static final int MAX_DESCRIPTIONS_PER_KIND = 5;

  public enum Kind {
    /** A request failed after all retries. */
    FAILED,
    /** A write waited longer than promised, although its partition had a quorum. */
    LATE,
    /** An acknowledged request is not stored. */
    LOST,
    /** A request is stored more than once. */
    DUPLICATED,
    /** A record differs from its request or acknowledgement, or no request wrote it. */
    WRONG_RECORD,
    /** A stream's epoch decreased, or two releases wrote it in one epoch. */
    FENCING,
    DIGEST_MISMATCH,
    /** A query returned a state that does not follow from the history. */
    WRONG_STATE
  }

  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
  private final List<String> descriptions = new ArrayList<>();

  public void addViolation(Kind kind, String description) {
    addViolations(kind, 1, description);
  }

  public synchronized void addViolations(Kind kind, long count, String description) {
    if (count > 0 && getCount(kind) < MAX_DESCRIPTIONS_PER_KIND) {
      descriptions.add(kind + ": " + description);
    }
    counts.merge(kind, count, Long::sum);
  }

  public synchronized long getCount(Kind kind) {
    return counts.getOrDefault(kind, 0L);
  }

  /** Omits the kinds without a violation. */
  public synchronized Map<Kind, Long> getCountsByKind() {
    Map<Kind, Long> countsByKind = new EnumMap<>(counts);
    countsByKind.values().removeIf(count -> count == 0);
    return countsByKind;
  }

  public synchronized long getTotalCount() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  public synchronized List<String> getDescriptions() {
    return List.copyOf(descriptions);
  }
}
