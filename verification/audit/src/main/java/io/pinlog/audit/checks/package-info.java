/** Pure functions from an audit record to violations. */
@NullMarked
package io.pinlog.audit.checks;

import org.jspecify.annotations.NullMarked;
