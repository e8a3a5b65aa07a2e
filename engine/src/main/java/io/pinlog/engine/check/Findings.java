package io.pinlog.engine.check;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The incompatibilities in one generation. A thousand versions with one cause report it once. */
public final class Findings {
  /**
   * An incompatibility.
   *
   * @param cause the same in every generation that has this incompatibility
   * @param isCertain whether the message that it describes is sure to fail
   */
  public record Finding(String cause, String message, boolean isCertain) {}

  private final Map<String, Finding> failures = new LinkedHashMap<>();
  private final Map<String, Finding> warnings = new LinkedHashMap<>();

  Findings() {}

  /** The message is {@code cause} followed by {@code detail}. */
  void addFinding(boolean isCertain, String cause, String detail) {
    (isCertain ? failures : warnings)
        .putIfAbsent(cause, new Finding(cause, cause + detail, isCertain));
  }

  public List<Finding> listFindings() {
    return Stream.concat(
            failures.values().stream(),
            warnings.values().stream().filter(warning -> !failures.containsKey(warning.cause())))
        .toList();
  }

  /**
   * Returns whether this generation has the cause of {@code finding}, with at least its certainty.
   */
  public boolean containsFinding(Finding finding) {
    return failures.containsKey(finding.cause())
        || (!finding.isCertain() && warnings.containsKey(finding.cause()));
  }
}
