/** Creates, verifies and restores the backups of a cluster. */
@NullMarked
package io.pinlog.backup;

import org.jspecify.annotations.NullMarked;
