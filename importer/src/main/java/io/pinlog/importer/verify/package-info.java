/** Compares imported streams with their source. */
@NullMarked
package io.pinlog.importer.verify;

import org.jspecify.annotations.NullMarked;
