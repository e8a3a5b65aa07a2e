/** The interface between the workflow runtime and the deploy and projection services. */
@NullMarked
package io.pinlog.worker.extension;

import org.jspecify.annotations.NullMarked;
