/** The append and steps scenarios. */
@NullMarked
package io.pinlog.benchmarks.throughput;

import org.jspecify.annotations.NullMarked;
