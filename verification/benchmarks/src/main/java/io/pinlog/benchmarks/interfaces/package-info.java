/** Times the same operations through each of the interfaces. */
@NullMarked
package io.pinlog.benchmarks.interfaces;

import org.jspecify.annotations.NullMarked;
