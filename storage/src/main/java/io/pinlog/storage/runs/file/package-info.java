/** The format of runs and manifests, and the cursors that read runs. */
@NullMarked
package io.pinlog.storage.runs.file;

import org.jspecify.annotations.NullMarked;
