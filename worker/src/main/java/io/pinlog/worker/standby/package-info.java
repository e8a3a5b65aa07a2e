/** Follows a partition that another node leads, before its leadership moves here. */
@NullMarked
package io.pinlog.worker.standby;

import org.jspecify.annotations.NullMarked;
