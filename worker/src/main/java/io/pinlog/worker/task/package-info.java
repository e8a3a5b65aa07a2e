/** Finds and runs due timers, effects and signals between workflows. */
@NullMarked
package io.pinlog.worker.task;

import org.jspecify.annotations.NullMarked;
