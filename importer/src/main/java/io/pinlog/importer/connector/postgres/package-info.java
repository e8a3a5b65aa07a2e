/** PostgreSQL as a source: logical replication, chunk snapshots and the fence. */
@NullMarked
package io.pinlog.importer.connector.postgres;

import org.jspecify.annotations.NullMarked;
