/** Open-loop, skewed load with a record of every request, and its audit. */
@NullMarked
package io.pinlog.local.load;

import org.jspecify.annotations.NullMarked;
