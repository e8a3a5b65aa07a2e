/** The release counter-v2.jar, which takes over version 1 and adds version 2. */
@NullMarked
package io.pinlog.examples.counter.v2;

import org.jspecify.annotations.NullMarked;
