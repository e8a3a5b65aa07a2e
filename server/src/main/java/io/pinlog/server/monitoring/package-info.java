/** Metrics about replicated state, which the leader of each group exports. */
@NullMarked
package io.pinlog.server.monitoring;

import org.jspecify.annotations.NullMarked;
