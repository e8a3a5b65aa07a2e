/** The interfaces between a replica and its state machine, its log, its transport and its node. */
@NullMarked
package io.pinlog.core.replica;

import org.jspecify.annotations.NullMarked;
