/** Decides which nodes hold and lead each group, as pure functions of the cluster map. */
@NullMarked
package io.pinlog.core.placement;

import org.jspecify.annotations.NullMarked;
