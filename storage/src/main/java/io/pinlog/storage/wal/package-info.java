/**
 * The write-ahead log that all groups of a node share; docs/internals/formats/wal.md has its
 * format.
 */
@NullMarked
package io.pinlog.storage.wal;

import org.jspecify.annotations.NullMarked;
