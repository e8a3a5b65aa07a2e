/** Scenarios that measure deploys. */
@NullMarked
package io.pinlog.benchmarks.deploy;

import org.jspecify.annotations.NullMarked;
