/** The store's side of the step path: admission, and the conversation with the worker. */
@NullMarked
package io.pinlog.core.step;

import org.jspecify.annotations.NullMarked;
