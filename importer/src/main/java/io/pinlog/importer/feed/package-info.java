/** Buffers the source's changes and applies them to their buckets. */
@NullMarked
package io.pinlog.importer.feed;

import org.jspecify.annotations.NullMarked;
