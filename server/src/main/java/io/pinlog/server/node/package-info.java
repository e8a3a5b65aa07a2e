/** Assembles a node and serves all its protocols on one port. */
@NullMarked
package io.pinlog.server.node;

import org.jspecify.annotations.NullMarked;
