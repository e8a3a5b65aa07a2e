/** Stores the objects of archives and backups in a directory or an S3-compatible bucket. */
@NullMarked
package io.pinlog.objectstore;

import org.jspecify.annotations.NullMarked;
