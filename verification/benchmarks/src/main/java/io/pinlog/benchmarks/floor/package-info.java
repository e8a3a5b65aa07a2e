/** The cost of a step's messages and disk writes, without Pinlog. */
@NullMarked
package io.pinlog.benchmarks.floor;

import org.jspecify.annotations.NullMarked;
