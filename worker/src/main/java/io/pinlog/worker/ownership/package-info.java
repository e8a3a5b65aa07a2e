/** Acquires and tracks the right to append in the partitions that the node leads. */
@NullMarked
package io.pinlog.worker.ownership;

import org.jspecify.annotations.NullMarked;
