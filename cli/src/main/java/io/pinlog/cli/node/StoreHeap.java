package io.pinlog.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.util.stream.Stream;

/**
 * Lets a busy store's heap grow to five times its live data, within its limit. G1 would keep it
 * near twice that data, where marking cycles follow each other, with three pauses each
 * (journal/tail-latency.md). The options files cannot say so, because workers read them too.
 */
final class StoreHeap {
  private static final String MIN_OPTION = "MinHeapFreeRatio";
  private static final String MAX_OPTION = "MaxHeapFreeRatio";

  private StoreHeap() {}

  /** Changes nothing under another collector, or if the operator has set either ratio. */
  static void raiseFreeRatio() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (Boolean.parseBoolean(jvm.getVMOption("UseG1GC").getValue())
        && Stream.of(MIN_OPTION, MAX_OPTION)
            .allMatch(name -> jvm.getVMOption(name).getOrigin() == VMOption.Origin.DEFAULT)) {
      // The minimum must never exceed the maximum.
      jvm.setVMOption(MAX_OPTION, "90");
      jvm.setVMOption(MIN_OPTION, "80");
    }
  }
}
