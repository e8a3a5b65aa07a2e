/** Executes the operations of each stream in order, and caches committed state. */
@NullMarked
package io.pinlog.worker.stream;

import org.jspecify.annotations.NullMarked;
