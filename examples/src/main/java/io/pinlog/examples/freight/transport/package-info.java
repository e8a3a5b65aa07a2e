/** A transport that quotes, books each of its legs as a child, and can be cancelled. */
@NullMarked
package io.pinlog.examples.freight.transport;

import org.jspecify.annotations.NullMarked;
