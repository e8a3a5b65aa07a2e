/** Scenarios that resize a cluster and measure its control plane. */
@NullMarked
package io.pinlog.benchmarks.placement;

import org.jspecify.annotations.NullMarked;
