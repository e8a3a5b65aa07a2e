/** The entry point of the pinlog command, and what its subcommands share. */
@NullMarked
package io.pinlog.cli;

import org.jspecify.annotations.NullMarked;
