/** A changing legacy claims database, and the audit of its import. */
@NullMarked
package io.pinlog.local.legacy;

import org.jspecify.annotations.NullMarked;
