/** Raft with the restart rule, without threads, clocks or I/O. */
@NullMarked
package io.pinlog.raft;

import org.jspecify.annotations.NullMarked;
