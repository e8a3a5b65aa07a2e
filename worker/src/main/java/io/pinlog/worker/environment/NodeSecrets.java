package io.pinlog.worker.environment;

import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Resolves secrets from the environment variables that the worker inherits from its node. */
public final class NodeSecrets {
  private static final String VARIABLE_PREFIX = "PINLOG_SECRET_";
  private static final SecretRedactor REDACTOR =
      new SecretRedactor(
          System.getenv().entrySet().stream()
              .filter(variable -> variable.getKey().startsWith(VARIABLE_PREFIX))
              .map(Map.Entry::getValue)
              .toList());

  private NodeSecrets() {}

  public static String redactText(String text) {
    return REDACTOR.redactText(text);
  }

  /** Redacts what this process prints, whichever logger or library writes it. */
  public static void redactStandardStreams() {
    System.setOut(REDACTOR.redactStream(System.out));
    System.setErr(REDACTOR.redactStream(System.err));
  }

  public static Optional<String> findSecret(String name) {
    return Optional.ofNullable(System.getenv(getVariableName(name)));
  }

  public static String getVariableName(String name) {
    return VARIABLE_PREFIX + name.toUpperCase(Locale.ROOT).replaceAll("[^A-Z0-9]", "_");
  }
}
