/** The commands that delete streams and manage retention policies. */
@NullMarked
package io.pinlog.cli.retention;

import org.jspecify.annotations.NullMarked;
