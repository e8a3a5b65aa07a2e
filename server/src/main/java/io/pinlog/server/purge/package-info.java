/** Removes deleted data from the files of every node. docs/erasure.md explains it. */
@NullMarked
package io.pinlog.server.purge;

import org.jspecify.annotations.NullMarked;
