/** Converts payloads between schema versions with the upcasters and downcasters of a release. */
@NullMarked
package io.pinlog.engine.schema;

import org.jspecify.annotations.NullMarked;
