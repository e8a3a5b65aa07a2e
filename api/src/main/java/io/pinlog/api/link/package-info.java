/** The messages between a store and its worker. Both run one build, so they have no version. */
@NullMarked
package io.pinlog.api.link;

import org.jspecify.annotations.NullMarked;
