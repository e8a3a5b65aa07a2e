/** Access to an import's replicated state. */
@NullMarked
package io.pinlog.importer.state;

import org.jspecify.annotations.NullMarked;
