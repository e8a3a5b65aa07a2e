/** Seeded process, network and disk faults on a local cluster. */
@NullMarked
package io.pinlog.harness.faults;

import org.jspecify.annotations.NullMarked;
