/** Measures the free space and the latency of a node's disk. */
@NullMarked
package io.pinlog.server.disk;

import org.jspecify.annotations.NullMarked;
