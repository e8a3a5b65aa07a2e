/** Runs the production replication and state machine code under seeded, simulated faults. */
@NullMarked
package io.pinlog.simulator;

import org.jspecify.annotations.NullMarked;
