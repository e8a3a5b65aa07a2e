/** A node's threads, and the executors that batch their work. */
@NullMarked
package io.pinlog.server.threads;

import org.jspecify.annotations.NullMarked;
