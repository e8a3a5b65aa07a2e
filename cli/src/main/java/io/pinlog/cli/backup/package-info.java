/** Online backup to a directory, and restore into an empty cluster. */
@NullMarked
package io.pinlog.cli.backup;

import org.jspecify.annotations.NullMarked;
