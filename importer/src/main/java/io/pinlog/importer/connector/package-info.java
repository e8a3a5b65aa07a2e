/** Selects the source that a configuration names. */
@NullMarked
package io.pinlog.importer.connector;

import org.jspecify.annotations.NullMarked;
