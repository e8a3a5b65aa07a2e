/** A node's part in a backup and in a restore. journal/backup-layers.md explains the design. */
@NullMarked
package io.pinlog.server.backup;

import org.jspecify.annotations.NullMarked;
