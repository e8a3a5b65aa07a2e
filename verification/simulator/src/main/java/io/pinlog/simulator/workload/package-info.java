/** The clients and the reference models of replicated groups. */
@NullMarked
package io.pinlog.simulator.workload;

import org.jspecify.annotations.NullMarked;
