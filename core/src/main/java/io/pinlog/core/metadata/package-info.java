/** The metadata group's key-value state machine. */
@NullMarked
package io.pinlog.core.metadata;

import org.jspecify.annotations.NullMarked;
