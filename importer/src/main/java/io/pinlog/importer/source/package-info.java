/** What the importer needs from a legacy source, and the payloads that it produces. */
@NullMarked
package io.pinlog.importer.source;

import org.jspecify.annotations.NullMarked;
