package io.pinlog.audit.record;

/** A scripted action, the outcome that the docs specify for it, and the outcome that it had. */
public record Probe(Check check, String action, String expected, String found) {
  public static final String OK = "OK";
}
