/** The events and the state that every release of the counter shares. */
@NullMarked
package io.pinlog.examples.counter;

import org.jspecify.annotations.NullMarked;
