/** The clocks, timeouts and randomness of a worker, which the simulator replaces. */
@NullMarked
package io.pinlog.worker.environment;

import org.jspecify.annotations.NullMarked;
