/** Measures backup and restore. */
@NullMarked
package io.pinlog.benchmarks.backup;

import org.jspecify.annotations.NullMarked;
