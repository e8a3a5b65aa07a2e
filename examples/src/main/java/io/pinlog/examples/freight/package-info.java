/** The freight application: shipments, and the claims that damaged or lost shipments raise. */
@NullMarked
package io.pinlog.examples.freight;

import org.jspecify.annotations.NullMarked;
