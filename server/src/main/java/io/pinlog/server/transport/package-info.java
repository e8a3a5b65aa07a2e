/** The connections between nodes; docs/internals/formats/peer-protocol.md has their format. */
@NullMarked
package io.pinlog.server.transport;

import org.jspecify.annotations.NullMarked;
