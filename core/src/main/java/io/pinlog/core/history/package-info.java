/** The storage interface under a state machine, and the encoding of its keys and values. */
@NullMarked
package io.pinlog.core.history;

import org.jspecify.annotations.NullMarked;
