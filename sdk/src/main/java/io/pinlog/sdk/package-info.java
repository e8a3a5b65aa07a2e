/** What workflow authors compile against: logic, converters, effect handlers and projections. */
@NullMarked
package io.pinlog.sdk;

import org.jspecify.annotations.NullMarked;
