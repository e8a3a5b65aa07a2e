/** Audited load under random faults, deploys and rollbacks. */
@NullMarked
package io.pinlog.benchmarks.faults;

import org.jspecify.annotations.NullMarked;
