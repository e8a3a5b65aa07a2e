/** Commands that inspect and rebuild projections. */
@NullMarked
package io.pinlog.cli.projection;

import org.jspecify.annotations.NullMarked;
