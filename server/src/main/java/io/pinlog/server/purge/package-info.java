/** Removes deleted data from the files of every node. docs/reference/erasure.md explains it. */
@NullMarked
package io.pinlog.server.purge;

import org.jspecify.annotations.NullMarked;
