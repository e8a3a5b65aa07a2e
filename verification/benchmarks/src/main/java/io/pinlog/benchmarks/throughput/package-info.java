/** The throughput and latency of appends and steps, with the nodes on a fixed set of cores. */
@NullMarked
package io.pinlog.benchmarks.throughput;

import org.jspecify.annotations.NullMarked;
