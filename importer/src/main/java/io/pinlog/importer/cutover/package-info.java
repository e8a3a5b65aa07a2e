/** Moves buckets from the legacy source to the workflows. */
@NullMarked
package io.pinlog.importer.cutover;

import org.jspecify.annotations.NullMarked;
