/** What all scenarios share: the cluster, the common options and the result. */
@NullMarked
package io.pinlog.benchmarks.scenario;

import org.jspecify.annotations.NullMarked;
