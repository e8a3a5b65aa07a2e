/** Runs the production importer against a model of PostgreSQL and the simulated cluster. */
@NullMarked
package io.pinlog.simulator.imports;

import org.jspecify.annotations.NullMarked;
