package io.pinlog.importer.environment;

import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.ChangeSource;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;

/**
 * Every source of nondeterminism in an importer, apart from the cluster. Thread-safe. Code that the
 * simulator runs must not use {@link Object#wait} or block while it holds a monitor.
 */
public interface ImportEnvironment {
  long getTimeMs();

  long getNanoTime();

  long drawRandomId();

  /** Waits until {@code future} completes, normally or not, for at most {@code timeout}. */
  void awaitCompletion(CompletableFuture<?> future, Duration timeout) throws InterruptedException;

  default void sleepFor(Duration duration) throws InterruptedException {
    awaitCompletion(new CompletableFuture<>(), duration);
  }

  ThreadFactory getThreadFactory();

  ChangeSource createSource(ImportMapping mapping);

  default ChangeSource createSource(ImportNamespace namespace) {
    return createSource(ConfigurationParser.parseMapping(namespace.getConfiguration()));
  }
}
