package io.pinlog.worker.logic;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * How much the heap may grow during one call of user code.
 *
 * @param usedBytes returns the current size of the long-lived objects
 */
record HeapLimit(LongSupplier usedBytes, long maxGrowthBytes) {
  /** Allows the old generation to grow by a quarter of the heap. */
  static HeapLimit createDefault() {
    List<MemoryPoolMXBean> pools =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getName().matches(".*(Old|Tenured) Gen.*"))
            .toList();
    return new HeapLimit(
        () -> pools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum(),
        Runtime.getRuntime().maxMemory() / 4);
  }
}
