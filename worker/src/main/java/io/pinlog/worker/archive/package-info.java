/** Stores expired histories and their releases in a directory or an S3-compatible bucket. */
@NullMarked
package io.pinlog.worker.archive;

import org.jspecify.annotations.NullMarked;
