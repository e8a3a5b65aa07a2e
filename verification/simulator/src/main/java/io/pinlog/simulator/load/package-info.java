/**
 * Simulates load and leadership: the production client routing, admission queue, step driver and
 * leadership policy, on a model of each node's CPU time and of replication.
 */
@NullMarked
package io.pinlog.simulator.load;

import org.jspecify.annotations.NullMarked;
