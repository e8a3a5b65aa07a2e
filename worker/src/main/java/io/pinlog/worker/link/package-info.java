/** The worker's end of the link to its store. */
@NullMarked
package io.pinlog.worker.link;

import org.jspecify.annotations.NullMarked;
