/** Simulated nodes that run the production replication and storage code, and their faults. */
@NullMarked
package io.pinlog.simulator.cluster;

import org.jspecify.annotations.NullMarked;
