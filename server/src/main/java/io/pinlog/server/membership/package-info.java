/** A node's settings, its data directory, and what it knows about its cluster. */
@NullMarked
package io.pinlog.server.membership;

import org.jspecify.annotations.NullMarked;
