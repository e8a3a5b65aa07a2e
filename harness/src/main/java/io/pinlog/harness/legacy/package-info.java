/** A changing legacy claims database, and the audit of its import. */
@NullMarked
package io.pinlog.harness.legacy;

import org.jspecify.annotations.NullMarked;
