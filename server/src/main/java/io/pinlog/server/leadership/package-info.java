/** Measures a node's load, and executes the decisions of the leadership and warm-up policies. */
@NullMarked
package io.pinlog.server.leadership;

import org.jspecify.annotations.NullMarked;
