/** What the write-ahead log and the stores share. */
@NullMarked
package io.pinlog.storage;

import org.jspecify.annotations.NullMarked;
