/** The replicated state of legacy imports inside a partition. */
@NullMarked
package io.pinlog.core.imports;

import org.jspecify.annotations.NullMarked;
