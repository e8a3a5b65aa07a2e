/** Strict JSON input and canonical JSON output for the classes of a release. */
@NullMarked
package io.pinlog.engine.json;

import org.jspecify.annotations.NullMarked;
