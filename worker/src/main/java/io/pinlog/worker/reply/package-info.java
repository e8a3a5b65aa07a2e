/** Waiting for the replies and results of workflows. */
@NullMarked
package io.pinlog.worker.reply;

import org.jspecify.annotations.NullMarked;
