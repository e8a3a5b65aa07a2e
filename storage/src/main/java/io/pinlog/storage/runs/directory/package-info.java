/** A store's directory, and the quarantine of its damaged files. */
@NullMarked
package io.pinlog.storage.runs.directory;

import org.jspecify.annotations.NullMarked;
