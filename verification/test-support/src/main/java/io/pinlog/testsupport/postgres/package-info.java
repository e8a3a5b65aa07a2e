/** Crashes and replicates a local PostgreSQL server. */
@NullMarked
package io.pinlog.testsupport.postgres;

import org.jspecify.annotations.NullMarked;
