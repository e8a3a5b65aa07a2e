/** The {@code pinlog import} commands. */
@NullMarked
package io.pinlog.cli.imports;

import org.jspecify.annotations.NullMarked;
