package io.pinlog.importer.environment;

import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.connector.ChangeSources;
import io.pinlog.importer.source.ChangeSource;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** The real clocks, threads and sources. */
public enum SystemImportEnvironment implements ImportEnvironment {
  INSTANCE;

  @Override
  public long getTimeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long drawRandomId() {
    return ThreadLocalRandom.current().nextLong();
  }

  @Override
  public void awaitCompletion(CompletableFuture<?> future, Duration timeout)
      throws InterruptedException {
    CountDownLatch end = new CountDownLatch(1);
    future.whenComplete((_, _) -> end.countDown());
    end.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public ThreadFactory getThreadFactory() {
    return Thread.ofPlatform().name("importer-", 0).daemon().factory();
  }

  @Override
  public ChangeSource createSource(ImportMapping mapping) {
    return ChangeSources.createSource(mapping);
  }
}
