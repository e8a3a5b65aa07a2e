/** Computes the rows of search indexes. */
@NullMarked
package io.pinlog.worker.search;

import org.jspecify.annotations.NullMarked;
