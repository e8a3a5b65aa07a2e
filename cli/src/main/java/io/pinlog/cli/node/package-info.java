/** The commands that run a node and its worker. */
@NullMarked
package io.pinlog.cli.node;

import org.jspecify.annotations.NullMarked;
