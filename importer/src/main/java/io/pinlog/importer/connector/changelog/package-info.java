/** A JSON Lines change log in Debezium's envelope as a source. */
@NullMarked
package io.pinlog.importer.connector.changelog;

import org.jspecify.annotations.NullMarked;
