/** Runs and administers legacy imports. */
@NullMarked
package io.pinlog.importer;

import org.jspecify.annotations.NullMarked;
