/**
 * The history store: an off-heap memtable, immutable sorted runs, and tiered merges.
 * docs/internals/storage.md explains the design, and docs/internals/formats/store.md has the
 * formats.
 */
@NullMarked
package io.pinlog.storage.runs;

import org.jspecify.annotations.NullMarked;
