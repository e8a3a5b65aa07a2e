/** Hosts all Raft groups of a node over one write-ahead log and one transport, without I/O. */
@NullMarked
package io.pinlog.core.replica.host;

import org.jspecify.annotations.NullMarked;
