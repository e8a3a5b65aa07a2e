/** Runs effect handlers and JDBC projectors outside the process that runs steps. */
@NullMarked
package io.pinlog.worker.handler;

import org.jspecify.annotations.NullMarked;
