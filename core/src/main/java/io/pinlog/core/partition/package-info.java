/** The state machine of a partition: streams, ownership, tasks, snapshots and values. */
@NullMarked
package io.pinlog.core.partition;

import org.jspecify.annotations.NullMarked;
