/** Measures one application while another misbehaves. */
@NullMarked
package io.pinlog.testsupport.isolation;

import org.jspecify.annotations.NullMarked;
