package io.pinlog.testsupport.faults;

import java.util.List;

/**
 * A fault in effect.
 *
 * @param failedNodes the nodes that do not count towards a quorum until the repair
 * @param missingGroupIds the groups that a restored copy lacks, and that have no healthy majority
 */
record Injection(List<Integer> failedNodes, String details, List<Integer> missingGroupIds) {
  Injection(List<Integer> failedNodes, String details) {
    this(failedNodes, details, List.of());
  }

  static Injection ofNode(int nodeIndex) {
    return new Injection(List.of(nodeIndex), "");
  }
}
