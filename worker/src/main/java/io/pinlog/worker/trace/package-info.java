/** Exports the spans of steps and effects. */
@NullMarked
package io.pinlog.worker.trace;

import org.jspecify.annotations.NullMarked;
