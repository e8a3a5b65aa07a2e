/** Measures how costs grow with the stored history. */
@NullMarked
package io.pinlog.benchmarks.history;

import org.jspecify.annotations.NullMarked;
