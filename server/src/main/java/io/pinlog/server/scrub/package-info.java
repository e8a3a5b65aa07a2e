/** Verifies stored data in the background, compares replicas, and starts repairs. */
@NullMarked
package io.pinlog.server.scrub;

import org.jspecify.annotations.NullMarked;
