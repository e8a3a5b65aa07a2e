/** The import scenario. */
@NullMarked
package io.pinlog.benchmarks.imports;

import org.jspecify.annotations.NullMarked;
