/** Virtual-time tests, history replay and release compilation for workflow authors. */
@NullMarked
package io.pinlog.testkit;

import org.jspecify.annotations.NullMarked;
