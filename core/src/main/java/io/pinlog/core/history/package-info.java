/** The storage interface under a state machine, and its layout on an ordered key-value database. */
@NullMarked
package io.pinlog.core.history;

import org.jspecify.annotations.NullMarked;
