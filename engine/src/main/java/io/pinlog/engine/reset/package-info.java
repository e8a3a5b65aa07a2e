/** Computes the record that returns a workflow to an earlier state. */
@NullMarked
package io.pinlog.engine.reset;

import org.jspecify.annotations.NullMarked;
