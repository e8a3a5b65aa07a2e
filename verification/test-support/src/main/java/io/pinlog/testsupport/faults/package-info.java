/** Seeded process, network and disk faults on a local cluster. */
@NullMarked
package io.pinlog.testsupport.faults;

import org.jspecify.annotations.NullMarked;
