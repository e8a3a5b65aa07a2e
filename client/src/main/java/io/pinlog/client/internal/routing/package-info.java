/** Connections, routing, batching and retries. Not part of the client's API. */
@NullMarked
package io.pinlog.client.internal.routing;

import org.jspecify.annotations.NullMarked;
