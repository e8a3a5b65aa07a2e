/** Runs a node's replicas and keeps its cluster membership. */
@NullMarked
package io.pinlog.server.cluster;

import org.jspecify.annotations.NullMarked;
