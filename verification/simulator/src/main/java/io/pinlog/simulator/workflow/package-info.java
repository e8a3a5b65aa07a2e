/** Runs production workers, releases and rollouts on the simulated cluster. */
@NullMarked
package io.pinlog.simulator.workflow;

import org.jspecify.annotations.NullMarked;
