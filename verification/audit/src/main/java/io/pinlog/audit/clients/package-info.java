/** Concurrent clients that use the public interfaces and record every outcome. */
@NullMarked
package io.pinlog.audit.clients;

import org.jspecify.annotations.NullMarked;
