/** The HTTP/JSON interface, health checks and the web console. */
@NullMarked
package io.pinlog.server.http;

import org.jspecify.annotations.NullMarked;
