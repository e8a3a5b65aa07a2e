package io.pinlog.audit.clients;

import java.util.Collection;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Overlaps the round trips of independent reads. */
final class ConcurrentReads {
  private static final int MAX_CONCURRENT_COUNT = 32;

  private ConcurrentReads() {}

  /** Blocks until {@code read} has returned for every item, or has thrown for one. */
  static <T> void forEachItem(Collection<T> items, Consumer<T> read) {
    items.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_COUNT,
                item -> {
                  read.accept(item);
                  return item;
                }))
        .forEach(_ -> {});
  }
}
