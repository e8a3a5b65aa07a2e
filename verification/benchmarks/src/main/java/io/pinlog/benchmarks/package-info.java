/** The entry point of scripts/bench, and what its scenarios share. */
@NullMarked
package io.pinlog.benchmarks;

import org.jspecify.annotations.NullMarked;
