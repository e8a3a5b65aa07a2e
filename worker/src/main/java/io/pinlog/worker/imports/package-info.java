/** Read-only folds of the streams that an import still owns. */
@NullMarked
package io.pinlog.worker.imports;

import org.jspecify.annotations.NullMarked;
