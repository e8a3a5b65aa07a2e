/** Runs the schedules of the partitions that the node leads. */
@NullMarked
package io.pinlog.worker.schedule;

import org.jspecify.annotations.NullMarked;
