/**
 * Loads releases, and executes and replays workflow steps, without threads, clocks or a network.
 */
@NullMarked
package io.pinlog.engine;

import org.jspecify.annotations.NullMarked;
