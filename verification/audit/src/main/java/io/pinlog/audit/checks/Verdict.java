package io.pinlog.audit.checks;

/** The result for one promise. Only {@link #HOLDS} passes. */
public enum Verdict {
  HOLDS,
  VIOLATED,
  NO_EVIDENCE
}
