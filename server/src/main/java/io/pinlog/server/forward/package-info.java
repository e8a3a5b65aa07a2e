/** The operations that any node performs on behalf of HTTP and gRPC clients that do not route. */
@NullMarked
package io.pinlog.server.forward;

import org.jspecify.annotations.NullMarked;
