package io.pinlog.worker.environment;

import java.util.Locale;
import java.util.Optional;

/** Resolves secrets from the environment variables that the worker inherits from its node. */
public final class NodeSecrets {
  private NodeSecrets() {}

  public static Optional<String> findSecret(String name) {
    return Optional.ofNullable(System.getenv(getVariableName(name)));
  }

  public static String getVariableName(String name) {
    return "PINLOG_SECRET_" + name.toUpperCase(Locale.ROOT).replaceAll("[^A-Z0-9]", "_");
  }
}
