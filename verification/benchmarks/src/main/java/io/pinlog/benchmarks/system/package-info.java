/** Measures and controls local processes through the operating system. */
@NullMarked
package io.pinlog.benchmarks.system;

import org.jspecify.annotations.NullMarked;
