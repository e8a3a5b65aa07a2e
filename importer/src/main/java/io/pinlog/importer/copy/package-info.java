/** Copies the existing rows, chunk by chunk. */
@NullMarked
package io.pinlog.importer.copy;

import org.jspecify.annotations.NullMarked;
