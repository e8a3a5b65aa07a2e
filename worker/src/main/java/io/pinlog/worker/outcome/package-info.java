/** Commits, reads and expires the outcomes of request IDs that have no record. */
@NullMarked
package io.pinlog.worker.outcome;

import org.jspecify.annotations.NullMarked;
