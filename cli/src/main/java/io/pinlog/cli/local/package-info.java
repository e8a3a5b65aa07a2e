/** Commands that run a cluster on this machine. */
@NullMarked
package io.pinlog.cli.local;

import org.jspecify.annotations.NullMarked;
