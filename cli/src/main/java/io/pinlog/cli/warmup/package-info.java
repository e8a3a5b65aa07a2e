/** Prepares a node's JVMs for load: the warm-up before it leads, and the ahead-of-time cache. */
@NullMarked
package io.pinlog.cli.warmup;

import org.jspecify.annotations.NullMarked;
