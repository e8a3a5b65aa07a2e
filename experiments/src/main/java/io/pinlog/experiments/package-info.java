/** Designs that lost a comparison, and the commands that compare them. */
@NullMarked
package io.pinlog.experiments;

import org.jspecify.annotations.NullMarked;
