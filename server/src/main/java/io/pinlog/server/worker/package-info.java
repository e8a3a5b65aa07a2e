/** The node's link to its worker, and the supervision of the worker process. */
@NullMarked
package io.pinlog.server.worker;

import org.jspecify.annotations.NullMarked;
