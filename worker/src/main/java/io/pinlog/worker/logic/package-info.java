/** Loads releases, runs their logic under a deadline and replays histories. */
@NullMarked
package io.pinlog.worker.logic;

import org.jspecify.annotations.NullMarked;
