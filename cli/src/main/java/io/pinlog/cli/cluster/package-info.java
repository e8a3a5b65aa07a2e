/** The commands that create, inspect and resize a cluster. */
@NullMarked
package io.pinlog.cli.cluster;

import org.jspecify.annotations.NullMarked;
