/** The commands that read, append to, hand off and export streams. */
@NullMarked
package io.pinlog.cli.stream;

import org.jspecify.annotations.NullMarked;
