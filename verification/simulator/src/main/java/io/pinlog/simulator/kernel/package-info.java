/** What every simulation shares: the clock, randomness, files, coverage and violations. */
@NullMarked
package io.pinlog.simulator.kernel;

import org.jspecify.annotations.NullMarked;
