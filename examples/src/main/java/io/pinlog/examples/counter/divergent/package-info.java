/** The release counter-divergent.jar, which a takeover must refuse. */
@NullMarked
package io.pinlog.examples.counter.divergent;

import org.jspecify.annotations.NullMarked;
