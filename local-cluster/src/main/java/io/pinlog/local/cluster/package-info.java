/** Clusters of real node processes on this machine. */
@NullMarked
package io.pinlog.local.cluster;

import org.jspecify.annotations.NullMarked;
