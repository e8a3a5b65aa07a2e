/** The HTTP/JSON interface, health checks and the status page. */
@NullMarked
package io.pinlog.server.http;

import org.jspecify.annotations.NullMarked;
