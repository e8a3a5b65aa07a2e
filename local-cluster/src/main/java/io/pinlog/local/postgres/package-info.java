/** A private PostgreSQL server for demos, benchmarks and tests. */
@NullMarked
package io.pinlog.local.postgres;

import org.jspecify.annotations.NullMarked;
