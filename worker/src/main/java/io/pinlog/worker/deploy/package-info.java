/** Coordinates rollouts on the metadata leader, and routes deploy requests. */
@NullMarked
package io.pinlog.worker.deploy;

import org.jspecify.annotations.NullMarked;
