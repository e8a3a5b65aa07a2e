/** The claim workflow in two logic versions, with its payout, projection and legacy mapping. */
@NullMarked
package io.pinlog.examples.freight.claim;

import org.jspecify.annotations.NullMarked;
