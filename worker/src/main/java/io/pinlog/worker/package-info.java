/** The worker process, which runs all user code for the partitions that its node leads. */
@NullMarked
package io.pinlog.worker;

import org.jspecify.annotations.NullMarked;
