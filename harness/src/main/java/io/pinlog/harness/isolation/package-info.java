/** Measures one application while another misbehaves. */
@NullMarked
package io.pinlog.harness.isolation;

import org.jspecify.annotations.NullMarked;
