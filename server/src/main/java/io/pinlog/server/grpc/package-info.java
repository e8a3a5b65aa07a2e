/** The gRPC services. */
@NullMarked
package io.pinlog.server.grpc;

import org.jspecify.annotations.NullMarked;
