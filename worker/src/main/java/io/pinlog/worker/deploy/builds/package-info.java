/** Decides when a projection's builds start, are cancelled and go live. */
@NullMarked
package io.pinlog.worker.deploy.builds;

import org.jspecify.annotations.NullMarked;
