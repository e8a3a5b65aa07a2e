/** The commands for certificates and tokens. */
@NullMarked
package io.pinlog.cli.security;

import org.jspecify.annotations.NullMarked;
