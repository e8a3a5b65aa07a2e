/** Identifiers, limits and errors that every Pinlog process shares. */
@NullMarked
package io.pinlog.api;

import org.jspecify.annotations.NullMarked;
