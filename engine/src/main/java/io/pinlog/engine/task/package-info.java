/** Pending tasks, their outcome records, and the state machine that runs their attempts. */
@NullMarked
package io.pinlog.engine.task;

import org.jspecify.annotations.NullMarked;
