/** Decodes log entries into commands. */
@NullMarked
package io.pinlog.core.command;

import org.jspecify.annotations.NullMarked;
