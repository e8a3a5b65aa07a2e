package io.pinlog.sdk;

import java.util.NoSuchElementException;
import java.util.Optional;

/** Secrets that the node resolves, so that they are in neither a release nor a history. */
public interface Secrets {
  Optional<String> findSecret(String name);

  default String getSecret(String name) {
    return findSecret(name)
        .orElseThrow(
            () -> new NoSuchElementException("Secret " + name + " is not set on this node"));
  }
}
