/** What the clients sent and received, and what the cluster finally stored. */
@NullMarked
package io.pinlog.audit.record;

import org.jspecify.annotations.NullMarked;
