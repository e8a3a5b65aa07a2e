/** Reads release JARs, loads their classes in isolation, and calls their code. */
@NullMarked
package io.pinlog.engine.loading;

import org.jspecify.annotations.NullMarked;
