package io.pinlog.core.step;

/**
 * One term in which this node leads a group.
 *
 * @param startNanos a time on the node's monotonic clock at which it had been elected
 */
public record Leadership(int groupId, long term, long startNanos) {}
