/** Bounds the memory and the time that clients' requests can occupy. */
@NullMarked
package io.pinlog.server.limits;

import org.jspecify.annotations.NullMarked;
