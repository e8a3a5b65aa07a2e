/** Validation, admission control and delivery of the requests that a node receives. */
@NullMarked
package io.pinlog.server.dispatch;

import org.jspecify.annotations.NullMarked;
