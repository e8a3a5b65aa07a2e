/**
 * Two applications that move money between workflows while their releases change. The clients and
 * their checks use only the public API, so they run on a simulated and on a real cluster.
 */
@NullMarked
package io.pinlog.transfers;

import org.jspecify.annotations.NullMarked;
