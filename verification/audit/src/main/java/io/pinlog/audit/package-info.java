/** The entry point of scripts/audit. */
@NullMarked
package io.pinlog.audit;

import org.jspecify.annotations.NullMarked;
