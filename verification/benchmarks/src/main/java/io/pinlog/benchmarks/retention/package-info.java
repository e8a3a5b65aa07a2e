/** The scenario that runs a cluster within a disk limit. */
@NullMarked
package io.pinlog.benchmarks.retention;

import org.jspecify.annotations.NullMarked;
