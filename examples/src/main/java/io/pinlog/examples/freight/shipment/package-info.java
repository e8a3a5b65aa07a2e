/** The shipment workflow in two logic versions, with its carrier booking. */
@NullMarked
package io.pinlog.examples.freight.shipment;

import org.jspecify.annotations.NullMarked;
