package io.pinlog.harness.faults;


import java.util.List;

/** A fault in effect. {@code failedNodes} do not count towards a quorum until it is repaired. */
record Injection(List<Integer> failedNodes, String details) {
  static Injection ofNode(int nodeIndex) {
    return new Injection(List.of(nodeIndex), "");
  }
}
