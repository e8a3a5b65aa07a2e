/** The writes since the last flush, on off-heap pages. */
@NullMarked
package io.pinlog.storage.runs.memtable;

import org.jspecify.annotations.NullMarked;
