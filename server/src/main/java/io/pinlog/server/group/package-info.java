/** Opens a node's replicas, and executes their commands and queries. */
@NullMarked
package io.pinlog.server.group;

import org.jspecify.annotations.NullMarked;
