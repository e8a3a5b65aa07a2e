/** Certificates, tokens and the authorization of requests. */
@NullMarked
package io.pinlog.server.security;

import org.jspecify.annotations.NullMarked;
