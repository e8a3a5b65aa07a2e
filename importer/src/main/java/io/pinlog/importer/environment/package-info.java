/** The importer's clocks, threads and source, which the simulator replaces. */
@NullMarked
package io.pinlog.importer.environment;

import org.jspecify.annotations.NullMarked;
