/** The node's content-addressed store of release JARs. */
@NullMarked
package io.pinlog.server.release;

import org.jspecify.annotations.NullMarked;
