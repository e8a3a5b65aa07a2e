/** The commands that operate on workflows. */
@NullMarked
package io.pinlog.cli.workflow;

import org.jspecify.annotations.NullMarked;
