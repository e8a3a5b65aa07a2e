/** Clusters of real node processes on this machine. */
@NullMarked
package io.pinlog.harness.cluster;

import org.jspecify.annotations.NullMarked;
