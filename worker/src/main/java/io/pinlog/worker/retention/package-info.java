/** Deletes streams on request, and applies retention policies. */
@NullMarked
package io.pinlog.worker.retention;

import org.jspecify.annotations.NullMarked;
