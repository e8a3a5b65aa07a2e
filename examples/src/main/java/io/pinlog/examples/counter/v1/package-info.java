/** The release counter-v1.jar. */
@NullMarked
package io.pinlog.examples.counter.v1;

import org.jspecify.annotations.NullMarked;
