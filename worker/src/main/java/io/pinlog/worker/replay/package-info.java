/** Replays new records on the replicas that did not write them, and reports mismatches. */
@NullMarked
package io.pinlog.worker.replay;

import org.jspecify.annotations.NullMarked;
