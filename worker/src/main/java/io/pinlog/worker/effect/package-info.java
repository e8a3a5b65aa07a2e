/** Matches polls with the partitions that have effects, and limits the rate of a handler. */
@NullMarked
package io.pinlog.worker.effect;

import org.jspecify.annotations.NullMarked;
