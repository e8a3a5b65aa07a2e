/** Hosts all Raft groups of a node over one write-ahead log and one transport, without I/O. */
@NullMarked
package io.pinlog.core.replica;

import org.jspecify.annotations.NullMarked;
