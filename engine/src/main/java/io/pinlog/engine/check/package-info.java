/** Deploy checks: the determinism scan, fingerprints and schema compatibility. */
@NullMarked
package io.pinlog.engine.check;

import org.jspecify.annotations.NullMarked;
