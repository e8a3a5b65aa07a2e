/** The times of a schedule and its rules, without a clock or I/O. */
@NullMarked
package io.pinlog.engine.schedule;

import org.jspecify.annotations.NullMarked;
