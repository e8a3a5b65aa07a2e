/** What the partition and metadata state machines have in common. */
@NullMarked
package io.pinlog.core;

import org.jspecify.annotations.NullMarked;
