/** The rolling upgrade scenario, and its load generator for several machines. */
@NullMarked
package io.pinlog.benchmarks.upgrade;

import org.jspecify.annotations.NullMarked;
