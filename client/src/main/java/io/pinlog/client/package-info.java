/** The Java client: routing, batching, retries and typed operations. */
@NullMarked
package io.pinlog.client;

import org.jspecify.annotations.NullMarked;
